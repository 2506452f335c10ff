//! Where a volume's layers are. journal/moving-a-volume.md argues it.
//!
//! Servers know only bodies: to them each is a volume. A volume's first body has the volume's id, and each move
//! gives it another.
//!
//! Invariant: a body's groups never change, and each layer has one home. The home of a layer that may be written
//! never changes.

use holdfast_block::{GroupId, LayerId, Layers, ObjectKey, VolumeId};
use serde::{Deserialize, Serialize};

use crate::VolumeSpec;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Body {
    pub id: VolumeId,
    /// Distinct. Objects are striped over them in turn.
    pub groups: Vec<GroupId>,
}

/// What a volume that has moved, or is moving, needs besides its id and its groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bodies {
    /// Of its main body, which has the volume's groups, unless that is its first. It only rises.
    pub main: Option<VolumeId>,
    pub new: Option<Box<NewBody>>,
}

/// The body that a volume is moving to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewBody {
    pub body: Body,
    /// Once the volume has turned: the first layer whose home this is.
    pub from: Option<LayerId>,
    /// Once it has turned back: the first layer whose home is the main body again.
    pub until: Option<LayerId>,
}

/// A body's id and groups.
pub type BodyRef<'a> = (VolumeId, &'a [GroupId]);

impl Body {
    pub fn as_ref(&self) -> BodyRef<'_> {
        (self.id, &self.groups)
    }
}

impl NewBody {
    fn is_home_of(&self, layer: LayerId) -> bool {
        self.from.is_some_and(|from| from <= layer) && self.until.is_none_or(|until| layer < until)
    }
}

impl VolumeSpec {
    /// Of the main body.
    pub fn body_id(&self) -> VolumeId {
        self.bodies.main.unwrap_or(self.id)
    }

    pub fn main_body(&self) -> BodyRef<'_> {
        (self.body_id(), &self.groups)
    }

    pub fn new_body(&self) -> Option<&NewBody> {
        self.bodies.new.as_deref()
    }

    /// The new body, once some layer has its home there.
    pub fn second_home(&self) -> Option<&NewBody> {
        self.new_body().filter(|it| it.from.is_some())
    }

    /// The main one first.
    pub fn all_bodies(&self) -> impl Iterator<Item = BodyRef<'_>> + Clone {
        [self.main_body()].into_iter().chain(self.new_body().map(|it| it.body.as_ref()))
    }

    /// Those that its guest depends on, in the same order.
    pub fn homes(&self) -> impl Iterator<Item = BodyRef<'_>> + Clone {
        [self.main_body()].into_iter().chain(self.second_home().map(|it| it.body.as_ref()))
    }

    pub fn home_of(&self, layer: LayerId) -> BodyRef<'_> {
        let new = self.new_body().filter(|it| it.is_home_of(layer));
        new.map_or(self.main_body(), |it| it.body.as_ref())
    }

    /// The one that takes writes. Its groups keep the volume's record.
    pub fn writing_body(&self) -> BodyRef<'_> {
        self.home_of(self.layer)
    }

    /// The position of the object's group among those of [`Self::all_bodies`].
    pub fn place_of(&self, object: ObjectKey) -> usize {
        match self.new_body().filter(|it| it.is_home_of(object.layer)) {
            Some(new) => self.groups.len() + object.index as usize % new.body.groups.len(),
            None => self.stripe_of(object.index),
        }
    }

    /// The layers that show through `top`, cut wherever their home changes. The first run is in the home of `top`,
    /// and may be empty. The others follow downwards.
    pub fn runs_beneath(&self, top: LayerId) -> (Layers, Vec<Layers>) {
        let cuts = self.new_body().into_iter().flat_map(|it| [it.until, it.from]).flatten();
        let (mut runs, mut end) = (Vec::new(), top);
        for start in cuts.filter(|&it| it <= top).chain([LayerId(0)]) {
            runs.push(self.below.within(start..end));
            end = start;
        }
        let first = runs.remove(0);
        runs.retain(|it| !it.is_empty());
        (first, runs)
    }

    /// Whether a record from outside the process can be worked with.
    pub fn has_sound_bodies(&self) -> bool {
        let is_distinct = |(_, groups): BodyRef| {
            groups.iter().enumerate().all(|(place, group)| !groups[..place].contains(group))
        };
        let is_sound = |NewBody { body, from, until }: &NewBody| {
            body.id > self.body_id()
                && !(body.groups.is_empty() || self.groups.is_empty())
                && until.is_none_or(|until| from.is_some_and(|from| from < until))
                && from.max(until) <= &Some(self.layer)
        };
        self.body_id() >= self.id
            && self.all_bodies().all(is_distinct)
            && self.new_body().is_none_or(is_sound)
    }
}
