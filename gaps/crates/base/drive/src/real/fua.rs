//! Whether the kernel can make one write durable without flushing the drive's whole cache.
//!
//! Invariant: what is read here only chooses between two ways of asking the kernel for durability,
//! and both are safe on every drive. A wrong answer costs time, and never a write.

use std::path::Path;

use crate::sysfs;

pub(super) fn is_cheap_on(device: u64) -> bool {
    is_cheap_at(&sysfs::of_device(device))
}

fn is_cheap_at(device: &Path) -> bool {
    let says = |name, value| sysfs::queue_setting(device, name).is_some_and(|it| it == value);
    says("fua", "1") || says("write_cache", "write through")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn fua_is_cheap_if_it_is_native_or_there_is_no_volatile_cache() {
        let disk = tempfile::tempdir().unwrap();
        let (queue, partition) = (disk.path().join("queue"), disk.path().join("partition"));
        assert!(!is_cheap_at(disk.path()), "without sysfs, nothing is known");
        fs::create_dir(&queue).unwrap();
        fs::create_dir(&partition).unwrap();
        for (fua, cache, is_cheap) in
            [(0, "write back", false), (1, "write back", true), (0, "write through", true)]
        {
            fs::write(queue.join("fua"), format!("{fua}\n")).unwrap();
            fs::write(queue.join("write_cache"), format!("{cache}\n")).unwrap();
            assert_eq!([disk.path(), &partition].map(is_cheap_at), [is_cheap; 2]);
        }
    }
}
