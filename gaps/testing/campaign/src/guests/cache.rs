//! A check of the pages that a disk fills. No processor of the guest's writes them, so a migration sends
//! them again only if it is told to.
//!
//! Invariant: each read replaces one pattern with the other, in pages that the first has just given up.

use anyhow::Result;

use super::Machine;

const MIB: usize = 4;

pub struct Cache {
    disk: &'static str,
    first_mib: usize,
    pattern: usize,
}

impl Cache {
    /// Overwrites 8 MiB of the disk, and keeps that open so that Linux keeps its cache.
    pub fn new(machine: &mut Machine, disk: &'static str, first_mib: usize) -> Result<Self> {
        machine.run(&format!("sleep 9999999 3<{disk} >/dev/null 2>&1 &"))?;
        for pattern in 0..2 {
            let (file, at) = (format!("/tmp/pattern{pattern}"), first_mib + pattern * MIB);
            machine.run(&format!(
                "dd if=/dev/urandom of={file} bs=1M count={MIB} iflag=fullblock; md5sum <{file} >{file}.sum; \
                 dd if={file} of={disk} bs=1M seek={at} oflag=direct conv=fsync; rm {file}"
            ))?;
        }
        let mut cache = Self { disk, first_mib, pattern: 0 };
        cache.refill(machine).map(|()| cache)
    }

    pub fn refill(&mut self, machine: &mut Machine) -> Result<()> {
        self.pattern = 1 - self.pattern;
        machine
            .run(&format!("blockdev --flushbufs {}; {} >/dev/null", self.disk, self.read()))
            .map(drop)
    }

    pub fn check(&self, machine: &mut Machine) -> Result<()> {
        let complaint = "{ echo the memory of the guest does not hold what it read; false; }";
        let sum = format!("/tmp/pattern{}.sum", self.pattern);
        machine.run(&format!("{} | md5sum | cmp -s {sum} || {complaint}", self.read())).map(drop)
    }

    fn read(&self) -> String {
        let at = self.first_mib + self.pattern * MIB;
        format!("dd if={} bs=1M skip={at} count={MIB} status=none", self.disk)
    }
}
