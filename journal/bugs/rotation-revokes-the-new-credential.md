# A rotation revoked the new credential

Promises L13 and T12. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** A credential was issued with the clock a day ahead. A later `rotate` and `revoke --superseded` revoked the new one for ever, and left the old one working.

**The cause.** The newest credential is the one with the highest serial, and serials began with the time.

**The fix.** A serial is a random step above the highest on the authority's record. No clock is read. The step is random so that a restored copy of the folder is unlikely to repeat a serial.

**Test.** `a_serial_is_higher_than_one_that_a_wrong_clock_made`.

**The cost.** Opening the authority lists its records. Two credentials that release 2 issued out of order stay so until the next rotation.
