//! Headless Chromium, driven through its DevTools pipe.
//!
//! Invariant: it ends with the test, and everything that goes wrong in the page is remembered.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use holdfast_campaign::eventually;
use serde_json::{Value, json};
use tempfile::TempDir;

/// Chromium wants the pipe as descriptors 3 and 4. No name resolves, so the page can load nothing
/// from the internet.
const LAUNCH: &str = r#"exec chromium --headless --no-sandbox --disable-gpu --disable-dev-shm-usage \
    --hide-scrollbars --remote-debugging-pipe --user-data-dir="$1" --no-proxy-server \
    --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.0.0.1' --ignore-certificate-errors \
    3<&0 4>&1 </dev/null >/dev/null 2>&1"#;

pub struct Browser {
    chromium: Child,
    answers: BufReader<ChildStdout>,
    session: Option<Value>,
    last_id: u64,
    /// Exceptions, and breaches of the page's security policy.
    pub complaints: Vec<String>,
    _profile: TempDir,
}

impl Browser {
    pub fn start() -> Result<Self> {
        let _profile = tempfile::tempdir()?;
        let mut command = Command::new("sh");
        command.args(["-c", LAUNCH, "sh"]).arg(_profile.path());
        let mut chromium = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let answers = BufReader::new(chromium.stdout.take().expect("it is piped"));
        let (session, complaints) = (None, Vec::new());
        let mut browser = Self { chromium, answers, session, last_id: 0, complaints, _profile };
        let tab = browser.call("Target.createTarget", json!({"url": "about:blank"}))?;
        let attach = json!({"targetId": tab["targetId"], "flatten": true});
        browser.session = Some(browser.call("Target.attachToTarget", attach)?["sessionId"].take());
        browser.call("Runtime.enable", json!({}))?;
        browser.call("Log.enable", json!({}))?;
        let screen = json!({"width": 1280, "height": 900, "deviceScaleFactor": 1, "mobile": false});
        browser.call("Emulation.setDeviceMetricsOverride", screen)?;
        Ok(browser)
    }

    fn call(&mut self, method: &str, params: Value) -> Result<Value> {
        self.last_id += 1;
        let mut request = json!({"id": self.last_id, "method": method, "params": params});
        if let Some(session) = &self.session {
            request["sessionId"] = session.clone();
        }
        write!(self.chromium.stdin.as_mut().expect("it is piped"), "{request}\0")?;
        loop {
            let mut bytes = Vec::new();
            self.answers.read_until(0, &mut bytes)?;
            bytes.pop().context("Chromium has gone; is it installed?")?;
            let mut message: Value = serde_json::from_slice(&bytes)?;
            if message["id"] == self.last_id {
                ensure!(message["error"].is_null(), "{method}: {}", message["error"]);
                return Ok(message["result"].take());
            } else if message["method"] == "Runtime.exceptionThrown"
                || message["params"]["entry"]["source"] == "security"
            {
                self.complaints.push(message["params"].to_string());
            }
        }
    }

    pub fn open(&mut self, url: &str) -> Result<()> {
        self.call("Page.navigate", json!({"url": url})).map(drop)
    }

    pub fn evaluate(&mut self, script: &str) -> Result<Value> {
        let asked = json!({"expression": script, "returnByValue": true});
        Ok(self.call("Runtime.evaluate", asked)?["result"]["value"].take())
    }

    /// Waits until what a user can see in the first element that matches contains `wanted`.
    pub fn await_text(&mut self, selector: &str, wanted: &str) -> Result<()> {
        let script = format!(
            "(it => it?.checkVisibility() ? it.innerText : '')(document.querySelector('{selector}'))"
        );
        eventually(&format!("`{wanted}` in {selector}"), || {
            let text = self.evaluate(&script)?;
            ensure!(text.as_str().is_some_and(|text| text.contains(wanted)), "it shows {text}");
            Ok(Some(()))
        })
    }

    pub fn await_count(&mut self, selector: &str, wanted: usize) -> Result<()> {
        eventually(&format!("{wanted} of {selector}"), || {
            let count =
                self.evaluate(&format!("document.querySelectorAll('{selector}').length"))?;
            ensure!(count == wanted, "there are {count}");
            Ok(Some(()))
        })
    }

    /// As wide as a telephone.
    pub fn narrow(&mut self) -> Result<()> {
        let screen = json!({"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": false});
        self.call("Emulation.setDeviceMetricsOverride", screen).map(drop)
    }

    pub fn photograph(&mut self, path: &Path) -> Result<()> {
        let picture =
            self.call("Page.captureScreenshot", json!({"captureBeyondViewport": true}))?;
        let png = BASE64_STANDARD.decode(picture["data"].as_str().context("no picture")?)?;
        Ok(std::fs::write(path, png)?)
    }
}

impl Drop for Browser {
    /// It also quits by itself when the pipe closes.
    fn drop(&mut self) {
        self.session = None;
        let _ = self.call("Browser.close", json!({}));
        let _ = self.chromium.wait();
    }
}
