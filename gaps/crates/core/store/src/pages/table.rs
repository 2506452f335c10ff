//! A sorted table in memory, kept in the same pages that a checkpoint writes.
//!
//! Invariant: any two neighbouring pages together hold more rows than one page can, so the table
//! always fits the region that [`Row::pages_for`] gave it.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Bound::{Excluded, Unbounded};

use holdfast_block::BLOCK_BYTES;
use zerocopy::{FromBytes, IntoBytes};

use super::PageSet;
use crate::disk::rows::Row;

/// Pages grow by this many rows, so that memory follows the rows and not the pages.
const GROWTH_ROWS: usize = 4;

pub struct Table<R: Row> {
    pages: Vec<Vec<R>>,
    /// Each page that has rows, by its first key.
    order: BTreeMap<R::Key, u32>,
    /// Includes every page without rows.
    unused: PageSet,
    len: u64,
    pub dirty: PageSet,
}

impl<R: Row> Table<R> {
    pub fn new(pages: usize) -> Self {
        let mut unused = PageSet::default();
        (0..pages as u32).rev().for_each(|page| unused.insert(page));
        let (order, dirty) = Default::default();
        Self { pages: vec![Vec::new(); pages], order, unused, len: 0, dirty }
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn get(&self, key: R::Key) -> Option<&R> {
        let rows = &self.pages[*self.order.range(..=key).next_back()?.1 as usize];
        rows.binary_search_by_key(&key, R::key).ok().map(|at| &rows[at])
    }

    pub fn iter(&self) -> impl Iterator<Item = &R> {
        self.pages_in_order().flatten()
    }

    /// Adds a row, or replaces the one with its key.
    pub fn put(&mut self, row: R) {
        let key = row.key();
        let Some(number) = self.page_for(key) else {
            self.len += 1;
            return self.add_page(vec![row]);
        };
        let page = &mut self.pages[number as usize];
        let place = page.binary_search_by_key(&key, R::key);
        if place.is_ok_and(|at| page[at].as_bytes() == row.as_bytes()) {
            return;
        }
        self.dirty.insert(number);
        let at = match place {
            Ok(at) => return page[at] = row,
            Err(at) => at,
        };
        if at == 0 {
            self.order.remove(&page[0].key());
            self.order.insert(key, number);
        }
        if page.len() == page.capacity() {
            page.reserve_exact(GROWTH_ROWS);
        }
        page.insert(at, row);
        self.len += 1;
        if page.len() > R::PER_PAGE {
            let upper = page.split_off(R::PER_PAGE / 2);
            page.shrink_to_fit();
            let firsts = [upper[0].key(), page[0].key()];
            self.add_page(upper);
            firsts.into_iter().for_each(|first| self.merge_around(first));
        }
    }

    pub fn remove(&mut self, key: R::Key) {
        let Some(number) = self.page_for(key) else { return };
        let rows = &mut self.pages[number as usize];
        let Ok(at) = rows.binary_search_by_key(&key, R::key) else { return };
        rows.remove(at);
        if rows.capacity() - rows.len() > 2 * GROWTH_ROWS || rows.is_empty() {
            rows.shrink_to_fit();
        }
        self.len -= 1;
        self.dirty.insert(number);
        if at == 0 {
            self.order.remove(&key);
            match rows.first() {
                Some(first) => _ = self.order.insert(first.key(), number),
                None => self.unused.insert(number),
            }
        }
        let neighbourhood = rows.first().map_or(key, R::key);
        self.merge_around(neighbourhood);
    }

    pub fn encode_page(&self, page: u32) -> Vec<u8> {
        let rows = &self.pages[page as usize];
        let mut bytes = Vec::with_capacity(BLOCK_BYTES);
        bytes.push(rows.len() as u8);
        bytes.extend_from_slice(rows.as_bytes());
        bytes.resize(BLOCK_BYTES, 0);
        bytes
    }

    /// Takes in a saved page, unless it is malformed.
    pub fn load_page(&mut self, page: u32, bytes: &[u8]) -> Option<()> {
        let (count, rest) = bytes.split_first()?;
        let (rows, _) = <[R]>::ref_from_prefix_with_elems(rest, usize::from(*count)).ok()?;
        if !rows.is_sorted_by(|before, after| before.key() < after.key())
            || self.order.insert(rows.first()?.key(), page).is_some()
        {
            return None;
        }
        self.len += rows.len() as u64;
        self.pages[page as usize] = rows.to_vec();
        Some(())
    }

    /// Whether the loaded pages keep the invariant and do not overlap.
    pub fn is_well_formed(&self) -> bool {
        let pages = || self.pages_in_order();
        pages().zip(pages().skip(1)).all(|(before, after)| {
            before.len() + after.len() > R::PER_PAGE
                && before[before.len() - 1].key() < after[0].key()
        })
    }

    fn page_for(&self, key: R::Key) -> Option<u32> {
        let at_or_before = self.order.range(..=key).next_back();
        at_or_before.or_else(|| self.order.first_key_value()).map(|(_, page)| *page)
    }

    fn pages_in_order(&self) -> impl Iterator<Item = &Vec<R>> {
        self.order.values().map(|page| &self.pages[*page as usize])
    }

    fn add_page(&mut self, rows: Vec<R>) {
        let number = std::iter::from_fn(|| self.unused.pop_first())
            .find(|page| self.pages[*page as usize].is_empty())
            .expect("admission keeps a table within its region");
        self.order.insert(rows[0].key(), number);
        self.pages[number as usize] = rows;
        self.dirty.insert(number);
    }

    /// Restores the invariant on both sides of the page that holds `key`.
    fn merge_around(&mut self, key: R::Key) {
        while let Some(number) = self.page_for(key) {
            let first = self.pages[number as usize][0].key();
            let previous = self.order.range(..first).next_back().map(|(_, page)| (*page, number));
            let next = self.order.range((Excluded(first), Unbounded)).next();
            let rows_in = |page: u32| self.pages[page as usize].len();
            let Some((kept, emptied)) = [previous, next.map(|(_, page)| (number, *page))]
                .into_iter()
                .flatten()
                .find(|(left, right)| rows_in(*left) + rows_in(*right) <= R::PER_PAGE)
            else {
                return;
            };
            let moved = mem::take(&mut self.pages[emptied as usize]);
            self.order.remove(&moved[0].key());
            self.pages[kept as usize].extend(moved);
            self.unused.insert(emptied);
            self.dirty.insert(emptied);
            self.dirty.insert(kept);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use holdfast_block::GroupId;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::disk::rows::{MetadataRow, Name};

    #[test]
    fn any_history_fits_the_region_and_the_dirty_pages_tell_all_of_it() {
        const KEYS: u64 = 1500;
        let pages = MetadataRow::pages_for(KEYS) as usize;
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let (mut table, mut model) = (Table::<MetadataRow>::new(pages), BTreeSet::new());
        let mut saved = vec![vec![0; BLOCK_BYTES]; pages];
        for round in 0..200 {
            let start = random.random_range(0..KEYS);
            let (stride, adding) = (random.random_range(1..4), round % 5 < 3);
            for step in 0..random.random_range(1..900) {
                let key = (GroupId(0), Name::Value((start + step * stride) % KEYS));
                if adding == random.random_bool(0.95) {
                    table.put(MetadataRow::new(key, b"value"));
                    model.insert(key);
                } else {
                    table.remove(key);
                    model.remove(&key);
                }
                assert!(table.is_well_formed());
            }
            while let Some(page) = table.dirty.pop_first() {
                saved[page as usize] = table.encode_page(page);
            }
            table = Table::new(pages);
            for (page, bytes) in (0..).zip(&saved).filter(|(_, bytes)| bytes[0] > 0) {
                table.load_page(page, bytes).unwrap();
            }
            assert!(table.iter().map(Row::key).eq(model.iter().copied()));
            assert_eq!(table.len(), model.len() as u64);
        }
    }
}
