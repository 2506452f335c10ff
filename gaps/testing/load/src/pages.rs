//! Choosing where random I/O goes.
//!
//! Invariant: a page has one request at a time, as under a database's buffer lock. When the page
//! drawn is taken its neighbour stands in, so the generator adds no queue of its own.

use rand::Rng;
use rand_distr::Zipf;

use crate::workload::SKEW;

/// A prime above any page count, so multiplying by it permutes the pages.
const SCATTER: u128 = 0x9e37_79b9_7f4a_7c55;
const REMEMBERED_WRITES: usize = 4096;

pub struct Pages {
    pub page_bytes: u32,
    taken: Vec<bool>,
    popularity: Option<Zipf<f64>>,
    rotation: usize,
    /// A sample of the pages that have been written whole.
    written: Vec<usize>,
}

impl Pages {
    /// Pages over the first `bytes` of a volume. They must outnumber the requests in flight.
    pub fn new(bytes: u64, page_bytes: u32, skewed: bool, random: &mut impl Rng) -> Self {
        let count = (bytes / u64::from(page_bytes)) as usize;
        Self {
            page_bytes,
            taken: vec![false; count],
            popularity: skewed.then(|| Zipf::new(count as f64, SKEW).expect("there are pages")),
            rotation: random.random_range(0..count),
            written: Vec::new(),
        }
    }

    /// Takes a page, and gives its offset.
    pub fn take(&mut self, random: &mut impl Rng) -> u64 {
        let count = self.taken.len();
        let drawn = match self.popularity {
            Some(zipf) => (random.sample(zipf) as u128 * SCATTER % count as u128) as usize,
            None => random.random_range(0..count),
        };
        let mut pages = (drawn + self.rotation..).map(|page| page % count);
        let page = pages.find(|page| !self.taken[*page]).expect("the search goes round");
        self.claim(page)
    }

    /// Takes a page that has been written, if the one drawn is free.
    pub fn take_written(&mut self, random: &mut impl Rng) -> Option<u64> {
        let page = *self.written.get(random.random_range(0..self.written.len().max(1)))?;
        (!self.taken[page]).then(|| self.claim(page))
    }

    /// Frees the page that holds `offset`.
    pub fn release(&mut self, offset: u64) {
        self.taken[(offset / u64::from(self.page_bytes)) as usize] = false;
    }

    pub fn note_written(&mut self, offset: u64, random: &mut impl Rng) {
        if self.written.len() == REMEMBERED_WRITES {
            self.written.swap_remove(random.random_range(0..REMEMBERED_WRITES));
        }
        self.written.push((offset / u64::from(self.page_bytes)) as usize);
    }

    fn claim(&mut self, page: usize) -> u64 {
        self.taken[page] = true;
        page as u64 * u64::from(self.page_bytes)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_hundredth_of_the_pages_get_half_of_the_work_and_are_scattered() {
        let random = &mut rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let mut pages = Pages::new(512 << 20, 4096, true, random);
        let (mut by_page, mut by_sixteenth) = (vec![0; 1 << 17], [0; 16]);
        for _ in 0..1_000_000 {
            let offset = pages.take(random);
            pages.release(offset);
            by_page[offset as usize >> 12] += 1;
            by_sixteenth[offset as usize >> 25] += 1;
        }
        by_page.sort_unstable();
        let busiest: u32 = by_page.iter().rev().take(by_page.len() / 100).sum();
        assert!((450_000..550_000).contains(&busiest), "{busiest}");
        assert!(by_sixteenth.iter().all(|count| *count < 150_000), "{by_sixteenth:?}");
    }
}
