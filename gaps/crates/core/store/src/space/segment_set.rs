//! A set of segments, with a bit for each segment of the drive. That is 7 MB for 15 TB.

pub struct SegmentSet(Vec<u64>);

impl SegmentSet {
    pub fn new(segments: usize) -> Self {
        Self(vec![0; segments.div_ceil(64)])
    }

    pub fn contains(&self, segment: usize) -> bool {
        self.0[segment / 64] >> (segment % 64) & 1 == 1
    }

    pub fn set(&mut self, segment: usize, is_member: bool) {
        let (word, bit) = (&mut self.0[segment / 64], segment % 64);
        *word = *word & !(1 << bit) | u64::from(is_member) << bit;
    }
}
