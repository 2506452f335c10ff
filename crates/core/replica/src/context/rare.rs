//! Invariant: every path that only a fault reaches is counted, so that the simulator can prove it
//! has been there.

macro_rules! rare_paths {
    ($($path:ident $name:literal,)*) => {
        #[derive(Clone, Copy, Debug)]
        pub enum Rare { $($path,)* }

        const NAMES: &[&str] = &[$($name,)*];
    };
}

rare_paths! {
    OutdatedDriveNoticed "outdated drive noticed",
    DriveFailed "drive failed",
    DriveHung "drive hung",
    CopyErased "copy erased",
    RoundOutbid "round outbid",
    GapInOperations "gap in operations",
    TakeoverProposed "takeover proposed",
    AbsentCopyDropped "absent copy dropped",
    LateCopyDropped "late copy dropped in peering",
    SlowCopyDropped "slow copy dropped",
    ExcusedCopyDropped "excused copy dropped",
    MovedCopyDropped "moved copy dropped",
    SecondCopyRecruited "second copy recruited",
    WitnessChanged "witness named or relieved",
    WitnessOutOfRoom "witness ran out of room",
    WitnessErased "witness's writes erased",
    RolledForward "copy rolled forward from its second",
    RepairedFromWitness "block repaired from a witness",
    RecruitMadeWitness "recruit made a witness",
    DeltaTaken "delta taken from a lone survivor",
    DeltaTakenInBackground "delta taken in the background",
    DeltasJoined "deltas of two witnesses joined",
    SuccessorProposed "successor proposed",
    SurvivorSucceeded "lost survivor succeeded",
    TailGivenUp "successor's own last write given up",
    ServedReadsAlone "lone survivor served reads",
    StalledForVotes "stalled for votes",
    JoinerDismissed "joiner dismissed",
    ProbationInterrupted "copy on probation dismissed",
    JoinerCounted "joiner counted",
    PrimaryHandedBack "primary handed back",
    ChangedInEpoch "members changed within an epoch",
    HandedOver "lead handed over with its streams",
    PlanAbandoned "planned change peered after all",
    PrimaryMovedForGateway "primary moved for a gateway",
    FlappingDamped "flapping damped",
    BlockPulled "block pulled",
    BlockRolledBack "block rolled back",
    PullOvertakenByWrite "pull overtaken by a write",
    SourceBlockDamaged "source block damaged",
    DamagedSourcePassedOver "damaged authority passed over",
    PurgedEarly "volume deleted to make room for a sync",
    FencePulled "fence pulled",
    GapPulled "delete found by a sync",
    FencesJoined "deleted volumes' fences joined",
    VolumeRefused "volume refused for lack of room for metadata",
    CreditsHandedBack "unused room handed back",
    BlockRepaired "block repaired",
    BlockUnrepairable "block unrepairable",
    BlocksMergedDown "blocks merged down",
    ObjectPruned "object pruned",
    BlocksCarried "blocks carried to a new body",
    CarryingResumed "carrying resumed in a new epoch",
    CarriedAgain "blocks carried again after a bad copy",
    LossCarried "lost block carried as a marker",
    CopyDropped "copy dropped after a flattening was called off",
    PrunesExchanged "census spared by lists of prunes",
    PrunedObjectPulled "pruned object found by a sync",
    ReadWaitedForLease "read waited for the lease",
    TakeoverWaitedForLease "volume takeover waited for the lease",
    ClaimFenced "claim fenced",
    StreamGap "gap in a stream",
    LossCopiedUp "lost blocks copied into a clone",
    CatchUpPaused "catch-up paused to leave room for guests",
    PullSetAside "pull set aside for lack of room",
    MarkerSpared "trim over nothing in a higher layer",
    TrimUsedReserve "trim that frees data used the reserve",
    TrimWaitedForIndex "trim waited for the index to be read",
    PaddedWriteMerged "unaligned write merged",
    PaddedWriteDropped "unaligned write left to its gateway",
    WriteRefusedFull "write refused for space",
}

pub struct RarePaths([u64; NAMES.len()]);

impl RarePaths {
    pub fn new() -> Self {
        Self([0; _])
    }

    pub fn count(&mut self, path: Rare) {
        self.0[path as usize] += 1;
    }

    pub fn counts(&self) -> Vec<(&'static str, u64)> {
        NAMES.iter().copied().zip(self.0).collect()
    }
}
