/// What a connection shows of its guest. Both ends of a migration have the same unanswered requests in
/// their rings, and a QEMU that redials starts those even if it is stopped. So they are no sign of life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    /// The guest has run in this process, and has not been sent anywhere since.
    Here,
    /// Nothing says whether it has.
    Unknown,
    /// Release 2 has served it, and did not note whether its memory came from another process.
    MayHaveArrived,
    /// It may be the source of a migration that has ended.
    MayHaveLeft,
    /// Its memory came from another process, where the guest may have gone on.
    MayNotHaveBegun,
}
