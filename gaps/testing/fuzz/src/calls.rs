//! Any calls about volumes, snapshots, attachments, projects, jobs and the trash, with any values.
//!
//! Invariant: every call is answered, pages and filters agree with the whole list, and a volume that
//! no call names is left alone.

use std::num::NonZeroUsize;
use std::time::Duration;

use holdfast_block::VolumeId;
use holdfast_golden::input::Input;
use holdfast_manager::api::{
    JobRequest, Listing, NewJob, ProjectRequest, Request, Response, TrashRequest, VolumeInfo,
};
use serde_json::Value;

use crate::cluster::{Cluster, HONEST};

const MOST_CALLS: usize = 24;
const BYSTANDER: &str = "nobody-is-told-of-this-volume";

pub fn run(bytes: &[u8]) {
    let mut cluster = Cluster::healthy();
    let bystander = cluster.create(BYSTANDER, HONEST);
    let mut input = Input::new(bytes).knowing(vec![cluster.create("a", HONEST).0]);
    input.words = ["a", "b", "c", "b--a", "a=b", "default", HONEST].map(String::from).into();
    for _ in 0..MOST_CALLS {
        if input.is_used_up() {
            break;
        }
        let pause = Duration::from_millis(input.value::<u8>().unwrap_or_default().into());
        cluster.run_until(pause, |_| false);
        let Some(request) = request(&mut input) else { continue };
        let text = format!("{request:?}");
        if text.contains(BYSTANDER) || text.contains(&format!("{:08x}", bystander.0 as u32)) {
            continue;
        }
        if let Ok(response) = cluster.call(request) {
            let json = serde_json::to_string(&response).expect("every answer is JSON");
            learn(&mut input, &json.parse().unwrap());
        }
    }

    let all = list(&mut cluster, Listing::default());
    let kept = all.iter().find(|it| it.id == bystander).expect("the bystander is listed");
    assert_eq!((&*kept.name, kept.gateway.as_deref()), (BYSTANDER, Some(HONEST)));
    let mut after = None;
    for volume in &all {
        let (limit, project) = (NonZeroUsize::new(1), Some(volume.project.clone()));
        let labels = volume.labels.iter().map(|(key, value)| format!("{key}={value}")).collect();
        let page = Listing { after, limit, ..Listing::default() };
        for listing in [Listing { project, labels, ..page.clone() }, page] {
            assert!(list(&mut cluster, listing).iter().map(|it| it.id).eq([volume.id]));
        }
        after = Some(volume.name.clone());
    }
}

fn list(cluster: &mut Cluster, listing: Listing) -> Vec<VolumeInfo> {
    match cluster.call(Request::List(listing)) {
        Ok(Response::Volumes(volumes)) => volumes,
        other => panic!("{other:?}"),
    }
}

/// Later calls can use the ids in an answer.
fn learn(input: &mut Input, answer: &Value) {
    match &answer["id"] {
        Value::String(id) if !input.words.contains(id) => {
            input.known.extend(id.parse::<VolumeId>().map(|it| it.0));
            input.words.push(id.clone());
        }
        id => input.known.extend(id.as_u64().filter(|it| !input.known.contains(it))),
    }
    let fields = answer.as_object().into_iter().flat_map(|it| it.values());
    fields.chain(answer.as_array().into_iter().flatten()).for_each(|it| learn(input, it));
}

fn request(input: &mut Input) -> Option<Request> {
    use Request::*;
    macro_rules! any {
        () => { input.value()? };
        ($($variant:ident)::+ { $($field:ident),* }) => { $($variant)::+ { $($field: any!()),* } };
    }
    let begin = |volume, job| Job(JobRequest::Begin { volume, job });
    Some(match (input.value::<u8>()? % 8, input.value::<u8>()? % 8) {
        (0, 0) => Project(ProjectRequest::Create(any!())),
        (0, 1) => Project(any!(ProjectRequest::List { after, only })),
        (0, 2) => Project(any!(ProjectRequest::Show { name })),
        (0, 3) => Project(any!(ProjectRequest::Set { name, settings })),
        (0, 4) => Project(any!(ProjectRequest::Delete { name })),
        (0, 5) => Trash(TrashRequest::List(any!())),
        (0, 6) => Trash(any!(TrashRequest::Undelete { id, name })),
        (0, _) => Trash(any!(TrashRequest::Purge { id })),
        (1, 0) => Job(JobRequest::List(any!())),
        (1, 1) => Job(any!(JobRequest::Show { id })),
        (1, 2) => Job(any!(JobRequest::Cancel { id })),
        (1, 3) => Job(any!(JobRequest::Advance { id })),
        (1, 4) => begin(any!(), any!(NewJob::Delete { id, with_snapshots, purge, force })),
        (1, 5) => begin(any!(), any!(NewJob::Rename { id, to })),
        (1, 6) => begin(any!(), any!(NewJob::Rollback { snapshot, id, token, purge, force })),
        (1, _) => begin(any!(), any!(NewJob::Flatten { gateway })),
        (2, 0) => Create(any!()),
        (2, 1) => any!(Rename { name, id, to }),
        (2, 2) => any!(Set { name, settings }),
        (2, 3) => any!(Resize { name, size_bytes }),
        (2, 4) => any!(Grow { name, size_bytes, token }),
        (2, 5) => any!(Limit { name, limits }),
        (2, 6) => any!(Delete { name, id, with_snapshots }),
        (2, _) => any!(MoveToTrash { name, id, with_snapshots }),
        (3, 0) => any!(Attach { name, how }),
        (3, 1) => any!(Invite { name, gateway }),
        (3, 2) => any!(Dismiss { name }),
        (3, 3) => any!(ShowAttachment { id }),
        (3, 4) => any!(Release { id, force }),
        (3, 5) => any!(Reconnect { name }),
        (3, _) => any!(Detach { name, force }),
        (4, 0) => any!(CreateJointSnapshot { snapshot, with, owners, token, unix_time }),
        (4, 1) => any!(ShowSnapshot { snapshot }),
        (4, 2) => any!(ListSnapshots { volume }),
        (4, 3) => any!(DeleteSnapshot { snapshot, id }),
        (4, 4) => any!(Rollback { snapshot, id, token, purge }),
        (4, _) => any!(CreateSnapshot { snapshot, owners, token, unix_time }),
        (5, 0) => any!(Flatten { name }),
        (5, 1) => any!(CancelFlatten { name }),
        (5, 2) => any!(Export { snapshot, gateway }),
        (5, 3) => any!(Unexport { snapshot }),
        (5, 4) => any!(EndExport { snapshot, id }),
        (5, _) => any!(Clone { snapshot, clone }),
        (_, 0) => ListAllSnapshots(any!()),
        (_, 1) => any!(Show { name }),
        (_, 2) => any!(CheckDelete { name, with_snapshots }),
        (_, 3) => any!(Status { fresh }),
        (_, 4) => Activity,
        (_, 5) => Scrub,
        _ => List(Listing { labels: any!(), ..any!() }),
    })
}
