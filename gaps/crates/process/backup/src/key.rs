//! Encryption: AES-256-GCM, with a key for each file that HKDF derives from a random salt.
//!
//! Invariant: a derived key seals one message, so its nonce can be a constant.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use hex::FromHex;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce};
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::rand::{SecureRandom, SystemRandom};

const SALT_BYTES: usize = 24;

#[derive(Clone)]
pub struct Key(pub [u8; 32]);

pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the kernel gives random bytes");
    bytes
}

impl Key {
    /// Refuses to replace a file.
    pub fn create(path: &Path) -> Result<()> {
        holdfast_trust::create_private(path, &(hex::encode(random::<32>()) + "\n"))
            .with_context(|| format!("cannot write a new key to {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let name = path.display();
        let text = fs::read(path).with_context(|| format!("cannot read the key in {name}"))?;
        FromHex::from_hex(text.trim_ascii()).ok().map(Self).with_context(|| {
            format!("{name} does not hold a key of 64 hexadecimal digits; `holdfast backup keygen` makes one")
        })
    }

    fn derive(&self, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let secret = Salt::new(HKDF_SHA256, salt).extract(&self.0);
        let key = secret.expand(&[b"holdfast backup"], &AES_256_GCM).expect("a key is short");
        (LessSafeKey::new(key.into()), Nonce::assume_unique_for_key([0; 12]))
    }

    /// Encrypts `body`, and gives what must follow it.
    pub(crate) fn encrypt(&self, header: &[u8], body: &mut [u8]) -> Vec<u8> {
        let salt = random::<SALT_BYTES>();
        let (key, nonce) = self.derive(&salt);
        let tag = key.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        [tag.expect("a file is far below GCM's limit").as_ref(), &salt].concat()
    }

    pub(crate) fn decrypt<'a>(&self, header: &[u8], body: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let (body, salt) = body.split_last_chunk_mut::<SALT_BYTES>()?;
        let (key, nonce) = self.derive(salt);
        key.open_in_place(nonce, Aad::from(header), body).ok()
    }
}
