//! Calls about volumes. Invariant: each is only passed to its decision.

use super::{Call, done};
use crate::Config;
use crate::api::{Error, Request, Response};
use crate::decide::{Step, affected, lookup, names, tenancy, trash, unfinished, volumes};
use crate::fleet::View;

pub fn decide(
    view: View,
    call: &mut Call,
    drawn: u64,
    config: &Config,
) -> Result<Step<Response>, Error> {
    let (map, shown) = (view.map, |volume| super::shown(view, volume));
    Ok(match &mut call.request {
        Request::Create(new) => {
            let mut creation = volumes::Creation::new(view, 1, config, drawn);
            match creation.add(new, new.token.unwrap_or(drawn), call.seen)? {
                Some(made) => Step::Done(shown(made)),
                None => Step::Edit(creation.into_edit()),
            }
        }
        Request::List(listing) => {
            let page = tenancy::chosen(view, listing)?.take(tenancy::page_items(listing));
            Step::Done(Response::Volumes(page.map(|it| volumes::describe(view, it)).collect()))
        }
        Request::Show { name } => Step::Done(shown(lookup::volume(map, name)?)),
        Request::Rename { name, id, to } => names::rename(map, (name, *id), to)?.map(shown),
        Request::Finish { name, how } => unfinished::finish(map, name, how)?.map(shown),
        Request::Set { name, settings } => tenancy::set(view, name, settings)?.map(shown),
        Request::Resize { name, size_bytes } => {
            volumes::resize(view, name, *size_bytes, None)?.map(shown)
        }
        Request::Grow { name, size_bytes, token } => {
            volumes::resize(view, name, *size_bytes, Some(*token))?.map(shown)
        }
        Request::Reconnect { name } => volumes::reconnect(view, name)?.map(shown),
        Request::Limit { name, limits } => volumes::limit(map, name, *limits)?.map(shown),
        Request::Delete { name, id, with_snapshots } => {
            trash::delete(view, (name, id), *with_snapshots, true)?.map(done)
        }
        Request::MoveToTrash { name, id, with_snapshots } => {
            trash::delete(view, (name, id), *with_snapshots, false)?.map(done)
        }
        Request::CheckDelete { name, with_snapshots } => {
            trash::check_may_go(lookup::volume(map, name)?, *with_snapshots)?;
            Step::Done(Response::Done {})
        }
        Request::DismissLoss { name } => affected::dismiss(map, name)?.map(shown),

        other => unreachable!("{other:?} is about something else"),
    })
}
