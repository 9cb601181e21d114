//! Signing a bucket's requests by its server's clock, when this machine's is far from that.
//!
//! A server refuses a request that is dated 15 minutes wrong, and its client can sign only by the machine's clock. So a
//! request is dated and signed again here, as "Signature Version 4" in Amazon's guide to S3 has it.

use std::fmt;
use std::sync::Mutex;

use aws_lc_rs::{digest, hmac};
use jiff::fmt::rfc2822::DateTimeParser;
use jiff::{SignedDuration, Timestamp};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};

/// A clock that is nearer to the server's is left alone.
const TOLERANCE: SignedDuration = SignedDuration::from_mins(5);

/// Makes clients that have this secret key.
pub struct ByServerTime(pub String);

#[derive(Debug)]
struct Client {
    inner: HttpClient,
    key: ByServerTime,
    /// How far the server's clock was ahead of this machine's at its last refusal.
    ahead: Mutex<SignedDuration>,
}

impl HttpConnector for ByServerTime {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (inner, key) = (ReqwestConnector::default().connect(options)?, Self(self.0.clone()));
        Ok(HttpClient::new(Client { inner, key, ahead: Mutex::default() }))
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let assumed = *self.ahead.lock().unwrap();
        let response = self.send(request.clone(), assumed).await?;
        let date = response.headers().get("date").filter(|_| response.status() == 403);
        let date = date.and_then(|date| DateTimeParser::new().parse_timestamp(date).ok());
        match date.map(|date| date.duration_since(Timestamp::now())) {
            Some(ahead) if (ahead - assumed).abs() > TOLERANCE => {
                *self.ahead.lock().unwrap() = ahead;
                self.send(request, ahead).await
            }
            _ => Ok(response),
        }
    }
}

impl Client {
    async fn send(
        &self,
        mut request: HttpRequest,
        ahead: SignedDuration,
    ) -> Result<HttpResponse, HttpError> {
        if ahead.abs() > TOLERANCE
            && let Ok(time) = Timestamp::now().checked_add(ahead)
        {
            sign_again(&mut request, &self.key.0, time);
        }
        self.inner.execute(request).await
    }
}

/// The signature that it has names the key, the region and the headers that are signed.
fn sign_again(request: &mut HttpRequest, secret: &str, time: Timestamp) -> Option<()> {
    let (day, time) = (time.strftime("%Y%m%d"), time.strftime("%Y%m%dT%H%M%SZ").to_string());
    let header = |name: &str| match name {
        "host" => Some(request.uri().authority()?.as_str()),
        "x-amz-date" => Some(&*time),
        _ => request.headers().get(name)?.to_str().ok(),
    };
    let (credential, rest) = header("authorization")?.split_once(", SignedHeaders=")?;
    let ((names, _), (lead, scope)) = (rest.split_once(',')?, credential.split_once('/')?);
    let scope = format!("{day}/{}", scope.split_once('/')?.1);
    let headers = names.split(';').map(|name| Some(format!("{name}:{}\n", header(name)?)));
    let (headers, body) = (headers.collect::<Option<String>>()?, header("x-amz-content-sha256")?);
    // The client spells a query as a form, which differs in three characters.
    let query = request.uri().query().unwrap_or("");
    let query = query.replace('+', "%20").replace('*', "%2A").replace("%7E", "~");
    let mut pairs = Vec::from_iter(query.split('&'));
    pairs.sort_unstable();
    let (method, path, query) = (request.method(), request.uri().path(), pairs.join("&"));
    let canonical = format!("{method}\n{path}\n{query}\n{headers}\n{names}\n{body}");
    let hash = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
    let text = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{hash}");
    let sign = |key: Vec<u8>, part: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), part.as_bytes()).as_ref().to_vec()
    };
    let signature =
        hex::encode(scope.split('/').chain([&*text]).fold(format!("AWS4{secret}").into(), sign));
    let signed = format!("{lead}/{scope}, SignedHeaders={names}, Signature={signature}");
    request.headers_mut().insert("authorization", signed.parse().ok()?);
    request.headers_mut().insert("x-amz-date", time.parse().ok()?).map(drop)
}

/// It leaves out the key.
impl fmt::Debug for ByServerTime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("ByServerTime").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use object_store::aws::{AwsAuthorizer, AwsCredential};

    use super::*;

    #[test]
    fn a_request_that_is_dated_back_again_has_the_librarys_own_signature() {
        let token = Some("session".into());
        let key = AwsCredential { key_id: "edge".into(), secret_key: "secret".into(), token };
        for target in ["/logs/a%20b/log/1", "/logs?prefix=a+b%2A%7E%2F&list-type=2"] {
            let mut request = HttpRequest::new("entry".to_owned().into());
            *request.uri_mut() = format!("http://127.0.0.1:9000{target}").parse().unwrap();
            request.headers_mut().insert("if-none-match", "*".parse().unwrap());
            AwsAuthorizer::new(&key, "s3", "north").try_authorize(&mut request, None).unwrap();
            let signed = request.headers().clone();
            for time in ["20000101T000000Z", signed["x-amz-date"].to_str().unwrap()] {
                sign_again(&mut request, "secret", time.parse().unwrap()).unwrap();
                assert_eq!(*request.headers() == signed, signed["x-amz-date"] == time);
            }
        }
    }
}
