//! A sorted table in memory, kept in the same pages that a checkpoint writes.
//!
//! Invariant: any two neighbouring pages together hold more rows than one page can, so the table
//! always fits the region that [`Row::pages_for`] gave it.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use holdfast_block::{BLOCK_BYTES, GroupId, Version};
use zerocopy::{FromBytes, IntoBytes};

use super::PageSet;
use crate::disk::rows::Row;

/// Pages grow by this many rows, so that memory follows the rows and not the pages.
const GROWTH_ROWS: usize = 4;

#[derive(Clone)]
struct Page<R> {
    rows: Vec<R>,
    /// No row is newer.
    newest: Version,
}

pub struct Table<R: Row> {
    pages: Vec<Page<R>>,
    /// Each page that has rows, by its first key.
    order: BTreeMap<R::Key, u32>,
    /// Includes every page without rows.
    unused: PageSet,
    len: u64,
    blocks: GroupSizes,
    pub dirty: PageSet,
}

impl<R: Row> Table<R> {
    pub fn new(pages: usize) -> Self {
        let mut unused = PageSet::default();
        (0..pages as u32).rev().for_each(|page| unused.insert(page));
        let pages = vec![Page { rows: Vec::new(), newest: Version::ZERO }; pages];
        let (order, blocks, dirty) = Default::default();
        Self { pages, order, unused, len: 0, blocks, dirty }
    }

    /// The sum of [`Row::blocks`] over the group's rows.
    pub fn blocks_of(&self, group: GroupId) -> u64 {
        self.blocks.0.get(&group).copied().unwrap_or(0)
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn get(&self, key: R::Key) -> Option<&R> {
        let rows = &self.pages[*self.order.range(..=key).next_back()?.1 as usize].rows;
        rows.binary_search_by_key(&key, R::key).ok().map(|at| &rows[at])
    }

    pub fn last(&self) -> Option<&R> {
        self.pages[*self.order.last_key_value()?.1 as usize].rows.last()
    }

    pub fn iter_from(&self, start: Bound<R::Key>) -> impl Iterator<Item = &R> {
        self.pages_from(start).enumerate().flat_map(move |(n, Page { rows, .. })| match n {
            0 => &rows[rows.partition_point(|row| before(row, start))..],
            _ => rows,
        })
    }

    /// The rows from `start` that are newer than `version`, for as long as `goes_on` holds. Pages
    /// with nothing so new are not looked into.
    pub fn newer_from(
        &self,
        start: Bound<R::Key>,
        version: Version,
        goes_on: impl Fn(R::Key) -> bool + Copy,
    ) -> impl Iterator<Item = &R> {
        self.pages_from(start)
            .take_while(move |page| before(&page.rows[0], start) || goes_on(page.rows[0].key()))
            .filter(move |page| page.newest > version)
            .flat_map(|page| &page.rows)
            .skip_while(move |row| before(*row, start))
            .take_while(move |row| goes_on(row.key()))
            .filter(move |row| row.newest() > version)
    }

    /// Adds a row, or replaces the one with its key.
    pub fn put(&mut self, row: R) {
        let key = row.key();
        let Some(number) = self.page_for(key) else {
            self.len += 1;
            self.blocks.add(row.blocks());
            return self.add_page(vec![row]);
        };
        let page = &mut self.pages[number as usize];
        let place = page.rows.binary_search_by_key(&key, R::key);
        if place.is_ok_and(|at| page.rows[at].as_bytes() == row.as_bytes()) {
            return;
        }
        self.dirty.insert(number);
        page.newest = page.newest.max(row.newest());
        self.blocks.add(row.blocks());
        let at = match place {
            Ok(at) => return self.blocks.subtract(mem::replace(&mut page.rows[at], row).blocks()),
            Err(at) => at,
        };
        if at == 0 {
            self.order.remove(&page.rows[0].key());
            self.order.insert(key, number);
        }
        if page.rows.len() == page.rows.capacity() {
            page.rows.reserve_exact(GROWTH_ROWS);
        }
        page.rows.insert(at, row);
        self.len += 1;
        if page.rows.len() > R::PER_PAGE {
            let upper = page.rows.split_off(R::PER_PAGE / 2);
            page.rows.shrink_to_fit();
            let firsts = [upper[0].key(), page.rows[0].key()];
            self.add_page(upper);
            firsts.into_iter().for_each(|first| self.merge_around(first));
        }
    }

    pub fn remove(&mut self, key: R::Key) {
        let Some(number) = self.page_for(key) else { return };
        let rows = &mut self.pages[number as usize].rows;
        let Ok(at) = rows.binary_search_by_key(&key, R::key) else { return };
        self.blocks.subtract(rows.remove(at).blocks());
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
        let rows = &self.pages[page as usize].rows;
        let mut bytes = Vec::with_capacity(BLOCK_BYTES);
        bytes.push(rows.len() as u8);
        bytes.extend_from_slice(rows.as_bytes());
        bytes.resize(BLOCK_BYTES, 0);
        bytes
    }

    /// Takes in a saved page and returns its rows, unless it is malformed.
    pub fn load_page(&mut self, page: u32, bytes: &[u8]) -> Option<&[R]> {
        let (count, rest) = bytes.split_first()?;
        let (rows, _) = <[R]>::ref_from_prefix_with_elems(rest, usize::from(*count)).ok()?;
        if !rows.is_sorted_by(|before, after| before.key() < after.key())
            || self.order.insert(rows.first()?.key(), page).is_some()
        {
            return None;
        }
        self.len += rows.len() as u64;
        self.blocks.add_all(rows);
        self.pages[page as usize] = Page::of(rows.to_vec());
        Some(&self.pages[page as usize].rows)
    }

    /// Whether the loaded pages keep the invariant and do not overlap.
    pub fn is_well_formed(&self) -> bool {
        let pages = || self.pages_from(Unbounded).map(|page| &page.rows);
        pages().zip(pages().skip(1)).all(|(before, after)| {
            before.len() + after.len() > R::PER_PAGE
                && before[before.len() - 1].key() < after[0].key()
        })
    }

    fn page_for(&self, key: R::Key) -> Option<u32> {
        let at_or_before = self.order.range(..=key).next_back();
        at_or_before.or_else(|| self.order.first_key_value()).map(|(_, page)| *page)
    }

    fn pages_from(&self, start: Bound<R::Key>) -> impl Iterator<Item = &Page<R>> {
        let first = match start {
            Included(key) | Excluded(key) => self.order.range(..=key).next_back(),
            Unbounded => None,
        };
        let from = first.map_or(Unbounded, |(key, _)| Included(*key));
        self.order.range((from, Unbounded)).map(|(_, page)| &self.pages[*page as usize])
    }

    fn add_page(&mut self, rows: Vec<R>) {
        let number = std::iter::from_fn(|| self.unused.pop_first())
            .find(|page| self.pages[*page as usize].rows.is_empty())
            .expect("admission keeps a table within its region");
        self.order.insert(rows[0].key(), number);
        self.pages[number as usize] = Page::of(rows);
        self.dirty.insert(number);
    }

    /// Restores the invariant on both sides of the page that holds `key`.
    fn merge_around(&mut self, key: R::Key) {
        while let Some(number) = self.page_for(key) {
            let first = self.pages[number as usize].rows[0].key();
            let previous = self.order.range(..first).next_back().map(|(_, page)| (*page, number));
            let next = self.order.range((Excluded(first), Unbounded)).next();
            let rows_in = |page: u32| self.pages[page as usize].rows.len();
            let Some((kept, emptied)) = [previous, next.map(|(_, page)| (number, *page))]
                .into_iter()
                .flatten()
                .find(|(left, right)| rows_in(*left) + rows_in(*right) <= R::PER_PAGE)
            else {
                return;
            };
            let moved = mem::take(&mut self.pages[emptied as usize].rows);
            self.order.remove(&moved[0].key());
            let kept_page = &mut self.pages[kept as usize];
            *kept_page = Page::of([kept_page.rows.as_slice(), &moved].concat());
            self.unused.insert(emptied);
            self.dirty.insert(emptied);
            self.dirty.insert(kept);
        }
    }
}

#[derive(Default)]
struct GroupSizes(BTreeMap<GroupId, u64>);

impl GroupSizes {
    fn add(&mut self, row: Option<(GroupId, u64)>) {
        if let Some((group, blocks @ 1..)) = row {
            *self.0.entry(group).or_default() += blocks;
        }
    }

    /// Looks each group up once, because a start loads millions of rows.
    fn add_all(&mut self, rows: &[impl Row]) {
        let mut sizes = rows.iter().filter_map(Row::blocks).peekable();
        while let Some((group, mut sum)) = sizes.next() {
            while let Some((_, blocks)) = sizes.next_if(|next| next.0 == group) {
                sum += blocks;
            }
            self.add(Some((group, sum)));
        }
    }

    fn subtract(&mut self, row: Option<(GroupId, u64)>) {
        let Some((group, blocks @ 1..)) = row else { return };
        let total = self.0.get_mut(&group).expect("every row was added");
        *total -= blocks;
        if *total == 0 {
            self.0.remove(&group);
        }
    }
}

impl<R: Row> Page<R> {
    fn of(rows: Vec<R>) -> Self {
        Self { newest: rows.iter().map(R::newest).max().unwrap_or_default(), rows }
    }
}

fn before<R: Row>(row: &R, start: Bound<R::Key>) -> bool {
    match start {
        Included(key) => row.key() < key,
        Excluded(key) => row.key() <= key,
        Unbounded => false,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::disk::rows::NoteRow;

    #[test]
    fn any_history_fits_the_region_and_the_dirty_pages_tell_all_of_it() {
        const KEYS: u64 = 1500;
        let pages = NoteRow::pages_for(KEYS) as usize;
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let (mut table, mut model) = (Table::<NoteRow>::new(pages), BTreeSet::new());
        let mut saved = vec![vec![0; BLOCK_BYTES]; pages];
        for round in 0..200 {
            let start = random.random_range(0..KEYS);
            let (stride, adding) = (random.random_range(1..4), round % 5 < 3);
            for step in 0..random.random_range(1..900) {
                let key = (GroupId(0), Some((start + step * stride) % KEYS));
                if adding == random.random_bool(0.95) {
                    table.put(NoteRow::new(key, b"value"));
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
            assert!(table.iter_from(Unbounded).map(Row::key).eq(model.iter().copied()));
            assert_eq!(table.len(), model.len() as u64);
        }
    }
}
