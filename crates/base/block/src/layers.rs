//! Sets of layers. A volume's history is mostly one run of ids, so a set is a list of runs.
//!
//! Invariant: a set may name layers that hold nothing, so merging layers changes no set. Runs are
//! ascending and never touch, however the set was made or received.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::LayerId;

/// First and last, both included.
type Runs = SmallVec<[(u32, u32); 2]>;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "Runs")]
pub struct Layers(Runs);

impl Layers {
    /// Every layer from the first to `highest`.
    pub fn up_to(LayerId(highest): LayerId) -> Self {
        Self(smallvec::smallvec![(0, highest)])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, LayerId(layer): LayerId) -> bool {
        let run = self.0.partition_point(|&(_, last)| last < layer);
        self.0.get(run).is_some_and(|&(first, _)| first <= layer)
    }

    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().all(|&(first, last)| {
            let run = self.0.partition_point(|&(_, end)| end < first);
            self.0.get(run).is_some_and(|&(start, end)| start <= first && last <= end)
        })
    }

    pub fn lowest(&self) -> Option<LayerId> {
        self.0.first().map(|&(first, _)| LayerId(first))
    }

    pub fn highest(&self) -> Option<LayerId> {
        self.0.last().map(|&(_, last)| LayerId(last))
    }

    /// Ascending. A set from outside the process can be huge, so test those with `contains`.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = LayerId> + '_ {
        self.0.iter().flat_map(|&(first, last)| first..=last).map(LayerId)
    }

    pub fn with(mut self, layer: LayerId) -> Self {
        self.insert(layer);
        self
    }

    pub fn insert(&mut self, LayerId(layer): LayerId) {
        self.0.push((layer, layer));
        *self = std::mem::take(&mut self.0).into();
    }

    /// What the set costs to store or to send depends only on this.
    pub fn run_count(&self) -> usize {
        self.0.len()
    }

    /// The set, with each of its gaps filled in unless one of `obstacles` lies there.
    pub fn bridged(&self, obstacles: &Self) -> Self {
        let gaps = self.0.windows(2).map(|pair| (pair[0].1 + 1, pair[1].0 - 1));
        let is_clear = |&(first, last): &(u32, u32)| {
            let next = obstacles.0.partition_point(|&(_, end)| end < first);
            obstacles.0.get(next).is_none_or(|&(start, _)| start > last)
        };
        self.0.iter().copied().chain(gaps.filter(is_clear)).collect::<Runs>().into()
    }

    pub fn union<'a>(sets: impl Iterator<Item = &'a Self>) -> Self {
        sets.flat_map(|set| set.0.iter().copied()).collect::<Runs>().into()
    }

    /// Where membership flips, ascending: at each run's start, and after its end.
    pub fn edges(&self) -> impl Iterator<Item = u64> + '_ {
        self.0.iter().flat_map(|&(first, last)| [first.into(), u64::from(last) + 1])
    }

    pub fn within(&self, range: std::ops::Range<LayerId>) -> Self {
        let Some(last) = range.end.0.checked_sub(1) else { return Self::default() };
        let runs = self.0.iter().map(|run| (run.0.max(range.start.0), run.1.min(last)));
        runs.collect::<Runs>().into()
    }

    /// The layers that are in one of the two sets and not in the other.
    pub fn differences(&self, other: &Self) -> Self {
        // Equal edges cancel out.
        let mut edges: Vec<u64> = self.edges().chain(other.edges()).collect();
        edges.sort_unstable();
        let spans = edges.chunks_exact(2).filter(|edge| edge[0] < edge[1]);
        spans.map(|edge| (edge[0] as u32, (edge[1] - 1) as u32)).collect::<Runs>().into()
    }
}

impl From<Runs> for Layers {
    fn from(mut runs: Runs) -> Self {
        runs.retain(|(first, last)| first <= last);
        runs.sort_unstable();
        runs.dedup_by(|next, kept| {
            let touches = next.0 <= kept.1.saturating_add(1);
            if touches {
                kept.1 = kept.1.max(next.1);
            }
            touches
        });
        // A set from outside the process may have repeated itself many times.
        runs.shrink_to_fit();
        Self(runs)
    }
}

impl FromIterator<LayerId> for Layers {
    fn from_iter<I: IntoIterator<Item = LayerId>>(layers: I) -> Self {
        layers.into_iter().map(|LayerId(layer)| (layer, layer)).collect::<Runs>().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use holdfast_format::Release;

    #[test]
    fn neighbours_make_one_run() {
        let layers: Layers = [5, 1, 0, 2, 7, 2].into_iter().map(LayerId).collect();
        assert_eq!(layers.0[..], [(0, 2), (5, 5), (7, 7)]);
        assert!(layers.contains(LayerId(5)) && !layers.contains(LayerId(6)));
        assert_eq!(layers.with(LayerId(6)).0[..], [(0, 2), (5, 7)]);
    }

    #[test]
    fn differences_are_what_only_one_set_has() {
        let set =
            |bits: u32| (0..6).filter(|n| bits >> n & 1 == 1).map(LayerId).collect::<Layers>();
        for (a, b) in (0..64).flat_map(|a| (0..64).map(move |b| (a, b))) {
            assert_eq!(set(a).differences(&set(b)), set(a ^ b));
            assert_eq!(set(a).includes(&set(b)), a | b == a);
        }
    }

    #[test]
    fn only_clear_gaps_are_bridged() {
        let set = |ids: &[u32]| ids.iter().copied().map(LayerId).collect::<Layers>();
        let bridged = set(&[1, 4, 8, 10]).bridged(&set(&[0, 1, 4, 7, 11]));
        assert_eq!(bridged, set(&[1, 2, 3, 4, 8, 9, 10]));
    }

    #[test]
    fn a_disordered_set_from_outside_is_put_in_order() {
        let bytes = Release::LATEST.encode(&[(9u32, 3u32), (4, u32::MAX), (0, 4)][..]).unwrap();
        assert_eq!(Release::LATEST.decode::<Layers>(&bytes).unwrap().0[..], [(0, u32::MAX)]);
    }
}
