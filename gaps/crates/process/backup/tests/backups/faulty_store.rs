//! A store in memory that fails as it is told.

use std::sync::Arc;
use std::{fmt, io};

use async_trait::async_trait;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result,
};

use super::{KEY, Mutex, Range, Repository, Rng, SeedableRng, Xoshiro256PlusPlus};

const EIO: i32 = 5;
const ENOSPC: i32 = 28;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Refusal,
    LostReply,
    /// A conditional write is done, and its repeat is refused.
    Repeat,
    /// A write is confirmed, and is not there.
    Vanishing,
    Rot,
    NotFound,
    Unreadable,
    EmptyListing,
    ShortListing,
    StaleListing,
}

#[derive(Debug)]
pub struct State {
    /// It strikes those of these calls to which it applies.
    pub plan: Option<(Fault, Range<usize>)>,
    pub calls: usize,
    pub first_struck: Option<usize>,
    pub capacity: u64,
    /// What the store held before each write.
    history: Vec<Vec<ObjectMeta>>,
    random: Xoshiro256PlusPlus,
}

#[derive(Clone, Debug)]
pub struct Store {
    pub files: Arc<InMemory>,
    state: Arc<Mutex<State>>,
}

impl Store {
    pub fn new() -> Self {
        Self::of(InMemory::new(), Vec::new(), 0)
    }

    pub fn fork(&self, seed: u64) -> Self {
        Self::of(self.files.fork(), self.state().history.clone(), seed)
    }

    fn of(files: InMemory, history: Vec<Vec<ObjectMeta>>, seed: u64) -> Self {
        let random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let state =
            State { plan: None, calls: 0, first_struck: None, capacity: u64::MAX, history, random };
        Self { files: files.into(), state: Mutex::new(state).into() }
    }

    /// As a new command finds it.
    pub fn open(&self) -> Repository {
        Repository::on("memory", Arc::new(self.clone()), KEY).unwrap()
    }

    pub fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// In the order of their names.
    pub fn all(&self) -> Vec<ObjectMeta> {
        self.files.list(None).try_collect().now_or_never().unwrap().unwrap()
    }

    pub fn bytes(&self) -> u64 {
        self.all().iter().map(|it| it.size).sum()
    }

    fn next_call(&self, applies: &[Fault]) -> Result<Option<Fault>> {
        let mut state = self.state();
        let call = state.calls;
        state.calls += 1;
        let strikes = |(fault, calls): &(Fault, Range<usize>)| {
            calls.contains(&call) && (*fault == Fault::Refusal || applies.contains(fault))
        };
        let fault = state.plan.clone().filter(strikes).map(|it| it.0);
        state.first_struck = state.first_struck.or(fault.and(Some(call)));
        if fault == Some(Fault::Refusal) { Err(silence()) } else { Ok(fault) }
    }
}

fn failure(cause: io::Error) -> Error {
    Error::Generic { store: "memory", source: cause.into() }
}

fn silence() -> Error {
    failure(io::ErrorKind::TimedOut.into())
}

impl fmt::Display for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("memory")
    }
}

#[async_trait]
impl ObjectStore for Store {
    async fn put_opts(
        &self,
        path: &Path,
        mut contents: PutPayload,
        how: PutOptions,
    ) -> Result<PutResult> {
        let faults = [Fault::Repeat, Fault::LostReply, Fault::Vanishing, Fault::Rot];
        let fault = self.next_call(&faults[usize::from(how.mode != PutMode::Create)..])?;
        self.state().history.push(self.all());
        if fault == Some(Fault::Vanishing) {
            return InMemory::new().put(path, contents).await;
        } else if fault == Some(Fault::Rot) {
            let mut bytes = bytes::Bytes::from(contents).to_vec();
            let at = self.state().random.random_range(0..bytes.len());
            bytes[at] ^= 1;
            contents = bytes.into();
        }
        if self.bytes() + contents.content_length() as u64 > self.state().capacity {
            return Err(failure(io::Error::from_raw_os_error(ENOSPC)));
        }
        let done = self.files.put_opts(path, contents.clone(), how.clone()).await;
        match fault {
            Some(Fault::LostReply) => Err(silence()),
            Some(Fault::Repeat) => self.files.put_opts(path, contents, how).await,
            _ => done,
        }
    }

    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        match self.next_call(&[Fault::NotFound, Fault::Unreadable])? {
            Some(Fault::NotFound) => InMemory::new().get(path).await,
            Some(_) => Err(failure(io::Error::from_raw_os_error(EIO))),
            None => self.files.get_opts(path, how).await,
        }
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let delete = async |(path, store): (Result<Path>, Self)| {
            let (path, fault) = (path?, store.next_call(&[Fault::LostReply])?);
            store.files.delete(&path).await?;
            fault.map_or(Ok(path), |_| Err(silence()))
        };
        paths.zip(stream::repeat(self.clone())).then(delete).boxed()
    }

    fn list(&self, folder: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let fault =
            self.next_call(&[Fault::EmptyListing, Fault::ShortListing, Fault::StaleListing]);
        let (mut files, State { history, random, .. }) = (self.all(), &mut *self.state());
        match fault {
            Err(error) => return stream::iter([Err(error)]).boxed(),
            Ok(Some(Fault::ShortListing)) => files.retain(|_| random.random_bool(0.4)),
            Ok(Some(Fault::StaleListing)) => {
                let past = history.iter().rev().nth(random.random_range(0..12));
                files = past.cloned().unwrap_or_default();
            }
            Ok(Some(_)) => files.clear(),
            Ok(None) => {}
        }
        files.retain(|file| folder.is_none_or(|it| file.location.prefix_matches(it)));
        stream::iter(files).map(Ok).boxed()
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        self.files.list_with_delimiter(folder).await
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("a part is written in one call")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("no file is copied")
    }
}
