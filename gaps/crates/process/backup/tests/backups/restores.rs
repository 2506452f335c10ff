//! Restores that resume, and those from a stream.

use holdfast_backup::stream::{self, Stream};

use super::*;

/// Stops after `most` parts. Gives how many it was given, and the last mark.
fn resume(
    series: Series,
    backup: &Backup,
    disk: &mut [u8],
    from: &str,
    most: u64,
) -> Result<(u64, String)> {
    let (mut count, mut last) = (0, String::new());
    let outcome = series.resume(backup, Some(from), |pieces, mark| {
        for piece in pieces {
            disk[piece.range().start as usize..][..piece.data().len()]
                .copy_from_slice(piece.data());
        }
        (count, last) = (count + 1, mark.to_string());
        if count == most { Err(anyhow!("no power")) } else { Ok(()) }
    });
    if count == most { Ok((count, last)) } else { outcome.and(Ok((count, last))) }
}

#[test]
fn a_restore_resumes_only_where_its_mark_still_holds() -> Result<()> {
    let (folder, repository) = fresh(None)?;
    let (series, mut disk) = (repository.series("db")?, Disk::filled(12 * MIB, 1));
    disk.back_up(series)?;
    let before = files(folder.path());
    disk.write(0..3 * MIB);
    let (backup, bytes) = disk.back_up(series)?;
    let mut begun = vec![0; bytes.len()];
    let (_, mark) = resume(series, &backup, &mut begun, "", 1)?;
    let finish = || {
        let mut whole = begun.clone();
        let (parts, _) = resume(series, &backup, &mut whole, &mark, u64::MAX)?;
        assert!(whole == bytes);
        anyhow::Ok(parts)
    };
    assert_eq!(finish()?, 3);

    let new = files(folder.path()).into_iter().filter(|it| !before.contains(it));
    let passed = new.max_by_key(|it| stored_bytes(it)).unwrap();
    let sound = fs::read(&passed)?;
    fs::remove_file(&passed)?;
    assert!(refusal(finish()).contains("is missing"));
    fs::write(passed, sound)?;

    keep_newest(series)?;
    assert_eq!(finish()?, 4);
    Ok(())
}

fn send(disk: &Disk, key: Option<&Key>) -> Result<Vec<u8>> {
    let (mut sent, size_bytes) = (Vec::new(), disk.bytes.len() as u64);
    stream::send(
        &mut sent,
        key,
        ("db", Origin { size_bytes, ..Origin::default() }),
        disk.pieces(0),
    )?;
    Ok(sent)
}

fn receive(sent: &[u8], key: Option<&Key>) -> Result<Vec<u8>> {
    let stream = Stream::open(sent, key)?;
    let mut disk = vec![0; stream.origin().size_bytes as usize];
    stream.restore(|offset, data| {
        disk[offset as usize..][..data.len()].copy_from_slice(&data);
        Ok(())
    })?;
    Ok(disk)
}

fn frames(mut sent: &[u8]) -> Vec<&[u8]> {
    std::iter::from_fn(|| sent.split_off(..4 + u32::from_be_bytes(*sent.first_chunk()?) as usize))
        .collect()
}

#[test]
fn a_stream_restores_only_if_it_is_whole_and_in_order() -> Result<()> {
    for key in [None, KEY.as_ref()] {
        let mut disk = Disk::filled(6 * MIB, 1);
        disk.churn();
        let (sent, other) = (send(&disk, key)?, send(&Disk::filled(6 * MIB, 2), key)?);
        assert!(receive(&sent, key)? == disk.bytes);
        let (own, foreign) = (frames(&sent), frames(&other));
        let mut flipped = sent.clone();
        flipped[1 << 20] ^= 1;
        let cut = (0..own.len()).map(|count| own[..count].concat());
        let spliced = [[&own[..1], &own[3..]], [&own[..3], &own[5..]], [&own[..3], &foreign[3..]]];
        let others = [flipped, sent[..sent.len() - 1].to_vec(), disk.bytes];
        for wrong in cut.chain(spliced.map(|it| it.concat().concat())).chain(others) {
            assert_eq!(refusal(receive(&wrong, key)), "the stream is damaged or cut short");
        }
    }
    Ok(())
}

#[test]
fn golden_bytes_of_a_stream_restore() -> Result<()> {
    let disk = receive(include_bytes!("../../../../../testing/golden/backup-1/stream"), None)?;
    assert!(disk == [1, 0, 2, 0].map(|byte| [byte; BLOCK]).concat());
    Ok(())
}
