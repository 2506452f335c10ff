# One tenant could fill a list, or take a name, that another needed

Separate model runs that tested tenants, the commands and backups found these. The exports were a lead from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a hypervisor down, a tenant blocked others' forced deletes. | Deleted volumes' ended attachments shared one list of 4,096. | Each project has its own record, and may release what is in it. A volume with 256 ended attachments gets no new one. | `a_tenants_ended_attachments_are_bounded_and_stop_only_its_own_deletes` |
| A tenant took the temporary name of another's import or restore. | Shortening cut off `PROJECT--`. | Such a name begins with a hash of the project's, and is kept for it. | `nor_the_shortened_name_of_anothers_import` |
| A project's exports could use up a gateway's grants. | One bound for all. | A project's exports must leave as much room as they take. | `one_projects_exports_leave_room_at_a_gateway` |
| A deleted volume's guest held up a migration in another project. | Such guests are listed by the volume's name. | A named destination heeds only its own project's, since its client must give its id. | `only_its_own_projects_deleted_volume_holds_up_a_named_guests_migration` |

The first one's script had begun to say kept. It sent one token with all 128 creates, which the managers now refuse, and it ignored the refusals.

**What stays.** An unnamed destination still needs `--from`. Its socket goes by the volume's name alone, so the stranger's guest could migrate onto it, and write there.
`PROJECT--NAME` avoids that. Many projects together can still leave a gateway little room, since each may take half of what is left.

**Other options.** A bound for each project within one value would not bound that value. Sending the final name with a create would leave a temporary name open to a create without it.

**Cost.** The map has a new record, used after `upgrade finish`. A manager keeps two indexes of these attachments. An unfinished volume that has a temporary name of the old shortened form is not resumed, and must be deleted.
