//! The judgement of a client at its handshake.
//!
//! Invariant: a client that may have had another disk gets errors, and one that has had none is refused with
//! a reason. A new process is admitted only by a holder that has no rival, or as the one guest of a
//! successor that the holder has heard of. No attachment has two virtual machines, but in a migration.

use holdfast_block::Time;
use holdfast_map::{Leaving, Refusal};

use super::notes::{Notes, Past};
use super::state::State;
use super::{Attachment, Knock, Opener};
use crate::context::Context;
use crate::timers::Sleeper;
use crate::{
    Asked, ClientId, EVERY_VOLUME, Frontend, GuestId, Hello, Name, Note, Program, Standing, Verdict,
};

enum Decision {
    Now(Verdict),
    /// For the managers, or for the holder.
    Wait,
    /// For the record to say that there is a client over TCP.
    Record,
    /// A new local client of the holder's, which is admitted by its [ticket](super::tickets).
    Ticket,
    Open {
        migrates: bool,
    },
    /// It is refused if this lasts.
    Obstacle(Refusal),
}

const ADMIT: Decision = Decision::Now(Verdict::Admitted);

fn refuse(why: Refusal) -> Decision {
    Decision::Now(Verdict::Refused(why))
}

impl Attachment {
    /// Call [`Self::review`] next.
    pub fn knock(&mut self, cx: &mut Context, id: ClientId, hello: Hello) -> Result<(), Refusal> {
        let name = &self.grant.volume.name;
        let look = |guest| match cx.host.program(guest, name, self.id()) {
            // A QEMU keeps `-incoming` for as long as it runs, but arrives only once.
            Ok(Program::IncomingQemu) if Past::of(cx, guest).has_opened(name) => {
                Ok(Program::BootedQemu)
            }
            program => program,
        };
        let program = hello.guest().map(look).transpose().map_err(|error| {
            tracing::error!(volume = name, %error, "cannot look at a client's process");
            Refusal::Unidentified
        })?;
        self.knocks.insert(
            id,
            Knock { hello, program, since: cx.now, awaits_record: false, ticket: None },
        );
        Ok(())
    }

    /// Whether the alarm that rang for `at` was its own.
    pub fn take_alarm(&mut self, at: Time) -> bool {
        self.alarm.take(at)
    }

    /// Brings the state up to date, and judges the clients that wait. Returns their verdicts.
    pub fn review(&mut self, cx: &mut Context, notes: &mut Notes) -> Vec<(ClientId, Verdict)> {
        self.state = State::of(self.role(), &self.grant.attachments, || self.is_in_use(cx, notes));
        if self.state == State::Offered {
            // The holder has taken writes that nobody here has heard of.
            for note in notes.open(cx, self.id()).collect::<Vec<_>>() {
                notes.change(cx, note, Standing::Lost);
            }
        }
        let migrates = self.migration().is_some();
        let is_elsewhere = |it: &Opener| self.state.is_successor() && it.migrates != migrates;
        self.opener =
            self.opener.filter(|it| self.knocks.contains_key(&it.client) && !is_elsewhere(it));

        let mut verdicts = Vec::new();
        let mut waiting: Vec<_> = self.knocks.keys().copied().collect();
        waiting.sort_by_key(|&id| !self.is_opener(id));
        for id in waiting {
            if let Some(verdict) = self.judge(cx, notes, id) {
                let knock = self.knocks.remove(&id).expect("it has just been judged");
                self.opener.take_if(|it| it.client == id);
                self.wanted_at = cx.now;
                let verdict = self.carry_out(cx, notes, (id, knock), verdict);
                verdicts.push((id, verdict));
            }
        }
        if self.remote_clients().next().is_none() {
            self.remote.note_none_connected();
        }
        verdicts
    }

    fn is_opener(&self, id: ClientId) -> bool {
        self.opener.is_some_and(|it| it.client == id)
    }

    /// `None` if it must wait.
    fn judge(&mut self, cx: &mut Context, notes: &Notes, id: ClientId) -> Option<Verdict> {
        let knock = self.knocks[&id];
        let decision = self.decide(cx, notes, id, &knock);
        let awaits_record = matches!(decision, Decision::Record);
        self.knocks.insert(id, Knock { awaits_record, ..knock });
        match decision {
            Decision::Now(verdict) => return Some(verdict),
            Decision::Wait | Decision::Record => {}
            Decision::Ticket => {
                let recorded = self.recorded_ticket();
                let ticket = knock.ticket.unwrap_or_else(|| self.tickets.issue(cx.now, recorded));
                if self.tickets.admits(cx.now, recorded, ticket) {
                    return Some(Verdict::Admitted);
                }
                self.knocks.insert(id, Knock { ticket: Some(ticket), ..knock });
                self.wake_by(cx, ticket.waits_until);
            }
            Decision::Open { migrates } => {
                let refusals = self.grant.own().map_or(0, |it| it.1.refusals);
                self.opener.get_or_insert(Opener { client: id, migrates, refusals });
            }
            Decision::Obstacle(why) => {
                self.opener.take_if(|it| it.client == id);
                let until = knock.since + cx.config.timing.handshake;
                if cx.now >= until {
                    return Some(Verdict::Refused(why));
                }
                self.wake_by(cx, until);
            }
        }
        None
    }

    fn wake_by(&mut self, cx: &mut Context, at: Time) {
        cx.timers.wake_by(at, Sleeper::Attachment(self.id().volume), &mut self.alarm);
    }

    /// Whether the name that a client has asked for means this disk to it, or else what it is told.
    fn check_name(&self, hello: &Hello) -> Result<(), Verdict> {
        let (present, is_export) = (self.id(), self.grant.volume.is_export());
        let needs_id = hello.guest().is_none() || self.is_named();
        let is_meant = match hello.asked {
            Asked::Alone(id) => id == present,
            Asked::Attachment(id) if id == present => true,
            Asked::Attachment(id)
                if self.is_named() && id == present.lasting(&self.grant.volume.name) =>
            {
                return Err(Verdict::Refused(Refusal::BareName));
            }
            // The notes tell what a process on this host has had. Over TCP only the id can.
            Asked::Attachment(_) if needs_id => false,
            Asked::Attachment(id) if is_export => id.number == present.number,
            Asked::Attachment(id) => id.volume == present.volume,
            Asked::Bare if needs_id => return Err(Verdict::Refused(Refusal::BareName)),
            Asked::Bare => true,
            // In the volume's first attachment it can have had no other disk.
            Asked::Certified => {
                let is_first = self.grant.generation == 1 || present.number == 1;
                is_export || (is_first && self.grant.visiting.is_none() && !self.is_named())
            }
        };
        is_meant.then_some(()).ok_or(Verdict::ErrorsOnly)
    }

    fn has_stale_guest(&self, cx: &Context, hello: &Hello) -> bool {
        let is_exact = hello.asked == Asked::Attachment(self.id());
        hello.guest().is_some_and(|it| Past::of(cx, it).is_stale(cx, &self.grant, is_exact))
    }

    /// Whether it may have had another disk by the name that it gives.
    pub fn is_stale(&self, cx: &Context, hello: &Hello) -> bool {
        self.has_stale_guest(cx, hello) || self.check_name(hello) == Err(Verdict::ErrorsOnly)
    }

    fn decide(&self, cx: &Context, notes: &Notes, id: ClientId, knock: &Knock) -> Decision {
        let Knock { hello, program, .. } = knock;
        let is_incoming = *program == Some(Program::IncomingQemu);
        if self.has_stale_guest(cx, hello) {
            return Decision::Now(Verdict::ErrorsOnly);
        }
        match self.check_name(hello) {
            // Errors would not stop a migration, nor a vhost-user guest's next.
            Err(Verdict::ErrorsOnly) if is_incoming || hello.frontend == Frontend::VhostUser => {
                return refuse(Refusal::Ended);
            }
            Err(verdict) => return Decision::Now(verdict),
            Ok(()) => {}
        }
        let is_alone = |it: &Hello| matches!(it.asked, Asked::Alone(_));
        if self.clients.values().any(is_alone) {
            return if is_alone(hello) { ADMIT } else { Decision::Obstacle(Refusal::BeingCopied) };
        } else if is_alone(hello) && self.is_used_by_another(cx, notes, hello.guest()) {
            return Decision::Obstacle(Refusal::InUse);
        }
        if is_incoming && self.may_mean_a_namesake(hello) {
            return refuse(Refusal::ArrivesByName);
        } else if self.has_lookalike(cx, notes, knock) {
            return Decision::Obstacle(
                self.migration().map_or(Refusal::Connected, |_| Refusal::MigrationIsOpen),
            );
        }
        if self.grant.volume.is_export() || self.is_returning(cx, notes, hello) {
            return ADMIT;
        }
        let decision = match self.state {
            State::Offered => self.decide_for_offer(id, *program),
            State::Opened | State::Arriving | State::Taking => {
                self.decide_for_successor(cx, notes, id, knock)
            }
            State::Holding | State::Contested | State::Leaving => {
                self.decide_for_holder(cx, notes, knock)
            }
        };
        match decision {
            Decision::Now(Verdict::Admitted) if hello.guest().is_none() => Decision::Record,
            Decision::Now(Verdict::Admitted) if !self.state.is_successor() => Decision::Ticket,
            decision => decision,
        }
    }

    /// Of a QEMU that is to be given a guest. That may have been saved before the name passed to this disk,
    /// unless an operator has said where it comes from.
    fn may_mean_a_namesake(&self, hello: &Hello) -> bool {
        let is_named_by_id = self.grant.volume.name.starts_with('@');
        hello.asked == Asked::Bare
            && !is_named_by_id
            && self.grant.own().is_none_or(|it| it.1.from.is_none())
    }

    /// A client that cannot be known again passes for a redial only while no other guest is there.
    fn has_lookalike(&self, cx: &Context, notes: &Notes, knock: &Knock) -> bool {
        let is_new_over_tcp = knock.program.is_none() && !self.remote.admits();
        let is_guest = |it: Note| match it.program {
            Program::Unseen => self.is_connected(it.guest),
            // It would be left unable to write.
            Program::QemuTool => is_new_over_tcp,
            Program::Other if is_new_over_tcp && self.is_connected(it.guest) => true,
            _ => it.may_migrate(),
        };
        matches!(knock.program, None | Some(Program::Unseen))
            && !self.grant.volume.is_export()
            && (self.remote_clients().next().is_some() || self.guests(cx, notes).any(is_guest))
    }

    /// Whether it is, or may be, one of the users that the attachment already counts.
    fn is_returning(&self, cx: &Context, notes: &Notes, hello: &Hello) -> bool {
        let Some(guest) = hello.guest() else {
            return self.remote.admits();
        };
        let is_detaching = self.grant.attachments.leaving == Some(Leaving::Detach);
        // A detach has not waited for it.
        let is_passed_over = is_detaching && self.state == State::Leaving;
        notes.bound(cx, self.id(), guest).is_some() && !is_passed_over
    }

    fn decide_for_offer(&self, id: ClientId, program: Option<Program>) -> Decision {
        let (_, own) = self.grant.own().expect("an offer is in the record");
        match self.opener {
            Some(opener) if opener.client != id => return Decision::Wait,
            Some(opener) if opener.refusals != own.refusals => return refuse(self.why_kept()),
            _ => {}
        }
        let migrates = match program {
            Some(Program::IncomingQemu) => true,
            // The declaration may be left over from a migration that was cancelled.
            Some(Program::BootedQemu) => false,
            _ => own.from.is_some() && !self.is_spent,
        };
        match self.grant.attachments.may_open(own, migrates) {
            Ok(()) => Decision::Open { migrates },
            Err(why) => Decision::Obstacle(why),
        }
    }

    fn why_kept(&self) -> Refusal {
        let holder = self.grant.attachments.holder.as_ref().filter(|it| it.has_remote_client);
        holder.map_or(Refusal::InUse, |it| Refusal::RemoteClient(it.id))
    }

    /// Whatever is admitted here takes the volume at its first write.
    fn decide_for_successor(
        &self,
        cx: &Context,
        notes: &Notes,
        id: ClientId,
        Knock { hello, program, .. }: &Knock,
    ) -> Decision {
        // A named successor is a migration's, whatever client comes.
        let is_second_guest = self.is_named() && *program == Some(Program::BootedQemu);
        let is_tool = matches!(program, Some(Program::QemuTool | Program::Other));
        let is_other = |it: Note| Some(it.guest) != hello.guest();
        if self.guests(cx, notes).any(is_other) || self.remote.admits() || !self.clients.is_empty()
        {
            Decision::Obstacle(Refusal::MigrationIsOpen)
        } else if is_second_guest {
            Decision::Obstacle(Refusal::NotTheDestination)
        } else if is_tool && self.migration().is_some_and(|it| it.is_qemu) {
            refuse(Refusal::NotTheDestination)
        } else if self.state == State::Arriving && (self.is_opener(id) || self.is_named()) {
            ADMIT
        } else {
            Decision::Wait
        }
    }

    fn decide_for_holder(
        &self,
        cx: &Context,
        notes: &Notes,
        &Knock { hello, program, .. }: &Knock,
    ) -> Decision {
        let record = &self.grant.attachments;
        match (self.state, &record.successor) {
            (_, Some(_)) => return Decision::Obstacle(Refusal::MigrationIsOpen),
            (State::Leaving, None) => return Decision::Obstacle(Refusal::Leaving),
            _ => {}
        }
        if program.is_some_and(|it| it.may_be_a_machine(hello.frontend)) {
            let is_unseen = |it: Note| it.program == Program::Unseen && self.is_connected(it.guest);
            if self.remote.admits() {
                return Decision::Obstacle(Refusal::RemoteClient(self.id()));
            } else if self.guests(cx, notes).any(is_unseen) {
                return Decision::Obstacle(Refusal::Connected);
            }
        }
        let machines = self.machines(cx, notes);
        match (program, record.deposed.first()) {
            (Some(Program::BootedQemu), _) if machines > 0 => {
                Decision::Obstacle(Refusal::SecondGuest)
            }
            (Some(Program::IncomingQemu), Some(deposed)) => Decision::Obstacle(deposed.refusal()),
            (Some(Program::IncomingQemu), None)
                if machines > 1 || notes.has_silent_loser(cx, self.id(), true) =>
            {
                Decision::Obstacle(Refusal::MigrationIsOpen)
            }
            (Some(Program::IncomingQemu), None) if cx.elder.may_run() => {
                Decision::Obstacle(Refusal::CalledOff)
            }
            _ => ADMIT,
        }
    }

    /// Returns the verdict as it stands afterwards.
    fn carry_out(
        &mut self,
        cx: &mut Context,
        notes: &mut Notes,
        (id, Knock { hello, program, .. }): (ClientId, Knock),
        verdict: Verdict,
    ) -> Verdict {
        let note = hello.guest().zip(program).map(|it| self.new_note(cx, it, hello.frontend));
        match (verdict, note) {
            (Verdict::Admitted, Some(note)) => {
                if let Err(error) = self.bind(cx, notes, note) {
                    tracing::error!(?note, %error, "cannot store the note of a guest");
                    return Verdict::Refused(Refusal::Unidentified);
                }
            }
            (Verdict::Admitted, None) => {}
            (Verdict::ErrorsOnly, Some(note)) if Past::of(cx, note.guest).is_unknown => {
                // It may have had this disk, and could migrate without a word.
                let is_silent = note.may_migrate() && note.program != Program::Unseen;
                let standing = if is_silent { Standing::Lost } else { Standing::Closed };
                notes.bar(cx, Note { standing, ..note }, EVERY_VOLUME);
                return verdict;
            }
            _ => return verdict,
        }
        self.clients.insert(id, hello);
        self.is_spent = true;
        verdict
    }

    fn new_note(
        &self,
        cx: &Context,
        (guest, program): (GuestId, Program),
        frontend: Frontend,
    ) -> Note {
        Note {
            attachment: self.id(),
            guest,
            name: Name::new(&self.grant.volume.name),
            is_named: self.is_named(),
            tenure: cx.tenure.since,
            program,
            frontend,
            standing: Standing::Open,
            is_unaccounted: false,
            is_paused: false,
        }
    }

    fn bind(&self, cx: &mut Context, notes: &mut Notes, new: Note) -> std::io::Result<()> {
        if let Some(old) = notes.bound(cx, self.id(), new.guest) {
            // Any of its connections may be the one by which it migrates.
            return notes.put(cx, Note { frontend: new.frontend.max(old.frontend), ..old });
        }
        let is_arriving = new.program == Program::IncomingQemu && !self.grant.volume.is_export();
        let source = self.guests(cx, notes).find(|it| it.program.is_qemu() && is_arriving);
        let Some(source) = source else { return notes.put(cx, new) };
        // It may have arrived in this way itself, and not have written since.
        notes.change(cx, source, Standing::Open);
        notes.put(cx, Note { standing: Standing::Arriving, ..new })
    }
}
