# A repeated request made a second clone

**How it showed.** A separate model run asked for a clone with a token, no project and no `holdfast-seen`. It renamed the clone, moved the source to another project, and repeated the request. That made another clone.

**The cause.** A token is looked for only in the request's project, so that no tenant's tokens bear on another's. A request that names none has its source's, and that had changed.

**The fix.** Such a request's token is looked for in every project. Only an administrator can make one: a project's credential always has its project filled in.

**Test.** `a_clones_token_outlasts_a_move_of_its_source` catches the planted bug `moved-source-is-cloned-twice`, which is the old rule.

**The cost.** One lookup for each project, in such requests only.
