//! Short runs of the experiments. They run the `holdfast` program that was built beside
//! `holdfast-lab`, so name both packages: `cargo nextest run -p holdfast -p holdfast-lab`.

mod campaign;
mod disasters;
