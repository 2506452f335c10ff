//! What an operator sees of a failure and its repair: in the dashboard, in `top` and in Prometheus.

mod browser;
mod dashboard;
mod prometheus;
mod sizes;
