//! The query by which a listing chooses volumes. Invariant: it is described where it is read.

use std::num::NonZeroUsize;

use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequestParts, Query};
use axum::http::request::Parts;
use holdfast_manager::api::{Listing, VolumeState};

use crate::manager::openapi::Operation;

pub struct Chosen(pub Listing);

impl<S: Sync> FromRequestParts<S> for Chosen {
    type Rejection = QueryRejection;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, QueryRejection> {
        let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(&parts.uri)?;
        let labels = pairs.into_iter().filter(|it| it.0 == "label").map(|it| it.1).collect();
        Ok(Self(Listing { labels, ..Query::try_from_uri(&parts.uri)?.0 }))
    }
}

impl Operation<'_> {
    #[rustfmt::skip]
    pub fn chooses_volumes(self) -> Self {
        self.query::<String>("after", "The name of the last volume in the previous answer. Go on asking until an answer is empty")
            .query::<NonZeroUsize>("limit", "Ends the answer with the volume that brings it to so many items. At most 1,000 count")
            .query::<String>("project", "Only the volumes of this project")
            .query::<Vec<String>>("label", "Only those with this label, as `KEY=VALUE` or `KEY`. Repeat it to ask for several")
            .query::<String>("search", "Only those that have this text in their name, or as their id")
            .query::<VolumeState>("state", "Only those in this state")
            .query::<String>("gateway", "Only those with an attachment on this gateway")
    }
}
