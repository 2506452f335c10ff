//! Reaching S3.
//!
//! Invariant: an answer passes for a listing only if it is one. S3 may send an error with status 200, and
//! `object_store` would read that as an empty last page.

use std::time::Duration;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions, ObjectStore};

/// Eight parts at once take this long at about a megabit a second.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

fn choose_ciphers() {
    #[allow(
        deprecated,
        reason = "ring lacks post-quantum key exchange, as docs/operating/security.md says"
    )]
    let provider = rustls::crypto::ring::default_provider();
    // It fails only if that has been done already.
    provider.install_default().ok();
}

pub(crate) fn open(bucket: &str) -> Result<impl ObjectStore> {
    choose_ciphers();
    let timeout = humantime::format_duration(REQUEST_TIMEOUT).to_string();
    // A file of settings that was saved on Windows leaves a CR after each.
    let settings = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|it| it.starts_with("AWS_"))?.to_ascii_lowercase();
        Some((name.parse().ok()?, value.to_str()?.trim().to_owned()))
    });
    let builder = settings
        .fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value))
        .with_bucket_name(bucket)
        .with_allow_http(true)
        .with_http_connector(Checked(ReqwestConnector::default()))
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout);
    // Without keys, the library would spend minutes asking for a cloud's metadata service.
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    ensure!(
        keys.iter().all(|key| builder.get_config_value(key).is_some()),
        "S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment, and AWS_REGION or \
         AWS_ENDPOINT_URL to say where it is"
    );
    Ok(builder.build()?)
}

#[derive(Debug)]
struct Checked<T>(T);

impl HttpConnector for Checked<ReqwestConnector> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checked(self.0.connect(options)?)))
    }
}

#[async_trait]
impl HttpService for Checked<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type="));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        // The library tries again after an error of this kind.
        check_page(&body)
            .map_err(|why| HttpError::new_boxed(HttpErrorKind::Interrupted, why.into()))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

fn check_page(body: &[u8]) -> Result<()> {
    let text = str::from_utf8(body)?;
    let document = roxmltree::Document::parse(text.trim_start())?;
    let page = document.root_element();
    let field = |name| page.children().find(|it| it.tag_name().name() == name)?.text();
    // Some servers name it after the version of the call.
    ensure!(page.tag_name().name().starts_with("List"), "the answer is not a listing: {text:.300}");
    ensure!(
        field("IsTruncated") != Some("true") || field("NextContinuationToken").is_some(),
        "the listing is cut short, and does not say where to go on"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    fn is_accepted(body: &str) -> bool {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut request = HttpRequest::new(Vec::new().into());
        let uri = format!("http://{}/bucket?list-type=2", server.local_addr().unwrap());
        *request.uri_mut() = uri.parse().unwrap();
        let client = HttpClient::new(reqwest::Client::builder().no_proxy().build().unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let (mut stream, _) = server.accept().unwrap();
                BufReader::new(&stream).lines().find(|it| it.as_ref().unwrap().is_empty());
                write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len())
            });
            tokio::runtime::Runtime::new().unwrap().block_on(Checked(client).call(request)).is_ok()
        })
    }

    #[test]
    fn only_a_whole_page_passes_for_a_listing() {
        choose_ciphers();
        let page =
            |inner| format!("<?xml version=\"1.0\"?><ListBucketResult>{inner}</ListBucketResult>");
        let more =
            "<IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>";
        for sound in ["<KeyCount>0</KeyCount>", "<Contents><Key>a</Key></Contents>", more] {
            assert!(is_accepted(&page(sound)), "{sound}");
        }
        let error = "<Error><Code>InternalError</Code></Error>";
        for wrong in [
            error,
            "",
            "<html></html>",
            "<ListBucketResult>",
            &page("<IsTruncated>true</IsTruncated>"),
        ] {
            assert!(!is_accepted(wrong), "{wrong}");
        }
    }
}
