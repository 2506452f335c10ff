# Sourced by the other scripts. Finds a fresh rustup installation, and the system tools that
# Debian keeps off an ordinary user's path.
export PATH="$PATH:${CARGO_HOME:-${HOME-}/.cargo}/bin:/usr/sbin:/sbin"
