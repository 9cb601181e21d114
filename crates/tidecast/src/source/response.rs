//! What the head of an HTTP response says of its body.

use std::time::{Duration, SystemTime};

use headers::{ContentRange, Date, HeaderMapExt, LastModified};
use tidecast_http::Response;
use tidecast_http::header::{self, HeaderName};

pub struct Head {
    /// The URL that answered, without its query. An entity tag only tells apart the versions of one
    /// resource (RFC 9110, section 8.8.3), and a signed URL's query changes each time.
    pub resource: String,
    entity_tag: Option<String>,
    last_modified: Option<String>,
    /// False if the file changed just now. It could then change again within the second that its date
    /// names, and many servers make their entity tags from that date.
    pub is_settled: bool,
    /// The length of the whole file.
    pub length: Option<u64>,
    /// Where the body starts in the file, if it has a `Content-Range`.
    pub first_byte: Option<u64>,
    is_part: bool,
    pub coding: Option<String>,
    /// In lower case, and without its parameters.
    pub media_type: String,
    pub retry_after: Option<Duration>,
}

impl Head {
    pub fn of(response: &Response) -> Self {
        let (headers, url) = (response.headers(), response.url());
        let text = |name: HeaderName| Some(headers.get(name)?.to_str().ok()?.trim().to_owned());
        let now = headers.typed_get::<Date>().map(SystemTime::from);
        let modified = headers.typed_get::<LastModified>().map(SystemTime::from);
        let age = now.zip(modified).map(|(now, at)| now.duration_since(at).unwrap_or_default());
        let (range, has_range) =
            (headers.typed_get::<ContentRange>(), headers.contains_key(header::CONTENT_RANGE));
        let bytes = range.as_ref().and_then(ContentRange::bytes_range);
        let length = range.map_or(response.content_length(), |range| range.bytes_len());
        let media_type = text(header::CONTENT_TYPE).unwrap_or_default().to_ascii_lowercase();
        Self {
            resource: format!("{}{}", url.origin().ascii_serialization(), url.path()),
            entity_tag: text(header::ETAG),
            // Without the server's own time, a date could be of this very second.
            last_modified: text(header::LAST_MODIFIED).filter(|_| now.is_some()),
            is_settled: age.is_none_or(|age| age > Duration::from_secs(1)),
            length,
            first_byte: bytes.map(|(first, _)| first),
            is_part: has_range
                && bytes.is_none_or(|(first, last)| first > 0 || last.checked_add(1) != length),
            coding: text(header::CONTENT_ENCODING).filter(|coding| coding != "identity"),
            media_type: media_type.split(';').next().unwrap_or_default().trim().to_owned(),
            retry_after: response.retry_after(),
        }
    }

    /// Whether nothing says that the body is only a part of the file.
    pub fn is_whole(&self) -> bool {
        !self.is_part
    }

    /// A strong validator (RFC 9110, section 8.8.1): an entity tag, or with none a date.
    pub fn validator(&self) -> Option<&str> {
        match &self.entity_tag {
            Some(tag) => tag.starts_with('"').then_some(tag),
            None => self.last_modified.as_deref(),
        }
    }

    /// Whether it has no entity tag or date that contradicts `validator`.
    pub fn agrees_with(&self, validator: Option<&str>) -> bool {
        let is_tag = validator.is_some_and(|validator| validator.starts_with('"'));
        let own = if is_tag { &self.entity_tag } else { &self.last_modified };
        own.is_none() || own.as_deref() == validator
    }
}
