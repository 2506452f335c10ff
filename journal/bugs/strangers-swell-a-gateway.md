# Strangers grew a gateway by a gigabyte

**How it showed.** 900 connections without a credential sent NBD options and read no replies. The gateway grew from 16 MB to over 1 GB.

**The cause.** It kept up to a megabyte of refusals for each.

**The fix.** It hangs up at the seventeenth option before TLS. Real clients send one or two. It cost nothing.

**Tests.** `a_stranger_gets_only_a_few_refusals_before_tls`, with the planted bug `strangers-refused-for-ever`.

**The original script**, `strangers-swell-a-gateway`: kept in 4 runs of 4. In the first run the gateway grew by 33 MB.
