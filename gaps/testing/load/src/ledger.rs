//! What each sector of a volume must hold.
//!
//! Invariant: no two sectors ever get the same contents, in this benchmark or another, so a lost,
//! misplaced or torn write cannot pass and no server gains by compressing or deduplicating. The
//! caller keeps a write apart from all other I/O to its sectors, so one answer alone is right.

use bytes::Bytes;

use crate::Problem;

pub const SECTOR: usize = 512;
const MARK: [u8; 8] = *b"HF-BENCH";
const UNKNOWN: u32 = 0;

pub struct Ledger {
    /// Tells this volume in this benchmark from every other.
    salt: u64,
    /// For each sector, how many times it has been written.
    versions: Vec<u32>,
}

/// Whether a benchmark may overwrite `data` without loss: it is blank, or an earlier benchmark's.
pub fn is_expendable(data: &[u8]) -> bool {
    data.chunks(SECTOR).all(|sector| sector.starts_with(&MARK) || sector == [0; SECTOR])
}

impl Ledger {
    pub fn new(span: u64) -> Self {
        Self { salt: rand::random(), versions: vec![UNKNOWN; span as usize / SECTOR] }
    }

    pub fn span(&self) -> u64 {
        (self.versions.len() * SECTOR) as u64
    }

    /// Makes new contents for a range, and expects them from now on.
    pub fn write(&mut self, offset: u64, length: u32) -> Bytes {
        let mut data = vec![0; length as usize];
        for (sector, out) in (offset as usize / SECTOR..).zip(data.as_chunks_mut().0) {
            self.versions[sector] += 1;
            generate([self.salt, sector as u64, self.versions[sector].into()], out);
        }
        data.into()
    }

    /// How many of a range's bytes have been written, and so can be checked.
    pub fn known_bytes(&self, offset: u64, length: u32) -> u32 {
        let sectors = &self.versions[offset as usize / SECTOR..][..length as usize / SECTOR];
        (sectors.iter().filter(|version| **version != UNKNOWN).count() * SECTOR) as u32
    }

    pub fn check(&self, offset: u64, data: &[u8]) -> Result<(), Problem> {
        let mut right = [0; SECTOR];
        for (sector, found) in (offset as usize / SECTOR..).zip(data.as_chunks().0) {
            let expected = self.versions[sector];
            if expected == UNKNOWN {
                continue;
            }
            generate([self.salt, sector as u64, expected.into()], &mut right);
            if *found != right {
                let (offset, found) = ((sector * SECTOR) as u64, self.identify(sector, found));
                return Err(Problem::WrongData { offset, expected, found });
            }
        }
        Ok(())
    }

    fn identify(&self, sector: usize, found: &[u8; SECTOR]) -> String {
        let label = [1, 2, 3].map(|word| u64::from_le_bytes(found.as_chunks().0[word]));
        let mut intact = [0; SECTOR];
        generate(label, &mut intact);
        match label {
            _ if *found == [0; SECTOR] => "zeros".into(),
            _ if *found != intact => "damaged or foreign bytes".into(),
            [salt, ..] if salt != self.salt => "another volume's or an earlier run's data".into(),
            [_, other, _] if other != sector as u64 => {
                format!("the data of offset {}", other.saturating_mul(SECTOR as u64))
            }
            [.., version] => format!("write {version}"),
        }
    }
}

/// The mark, the label (salt, sector, version), then noise that depends on all of the label.
fn generate(label: [u64; 3], out: &mut [u8; SECTOR]) {
    const STEP: u64 = 0x9e37_79b9_7f4a_7c15;
    let mix = |word: u64| {
        let product = u128::from(word).wrapping_mul(u128::from(word ^ STEP.rotate_left(29)));
        product as u64 ^ (product >> 64) as u64
    };
    let words = out.as_chunks_mut().0;
    words[0] = MARK;
    words[1..4].copy_from_slice(&label.map(u64::to_le_bytes));
    let mut state = label.into_iter().fold(0, |state, part| mix(state ^ part));
    for word in &mut words[4..] {
        state = state.wrapping_add(STEP);
        *word = mix(state).to_le_bytes();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_wrong_data_is_named() {
        let mut ledger = Ledger::new(8192);
        let (old, neighbour) = (ledger.write(0, 4096), ledger.write(4096, 4096));
        let new = ledger.write(0, 4096);
        ledger.check(0, &new).unwrap();
        let mut flipped = new.to_vec();
        flipped[4095] ^= 1;
        for (data, verdict) in [
            (&old[..], "offset 0: write 2 was acknowledged, but it holds write 1"),
            (&[&new[..512], &old[512..]].concat(), "offset 512"),
            (&neighbour, "the data of offset 4096"),
            (&flipped, "damaged"),
            (&[0; 4096], "zeros"),
            (&Ledger::new(8192).write(0, 4096), "another volume's"),
        ] {
            let problem = ledger.check(0, data).unwrap_err().to_string();
            assert!(problem.contains(verdict), "{problem}");
        }
    }
}
