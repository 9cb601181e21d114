//! What `get --dry-run` prints.

use indicatif::DecimalBytes;
use tidecast_builds::{Need, Plan};

pub fn describe(plan: &Plan) -> String {
    let build = format!("The build is {}, of {}", plan.build, DecimalBytes(plan.size));
    let task = match plan.need {
        Need::Nothing => return format!("{build}\nThe folder is up to date"),
        Need::Install => "To install it".into(),
        Need::Update if plan.patches == 0 => "To update the folder with no patch".into(),
        Need::Update => format!("To update the folder with {}", patches(plan.patches)),
        Need::Repair => "To bring back the folder's missing files".to_owned(),
        Need::Finish => "To finish the update that was cut short".into(),
    };
    let [download, changed, room] =
        [plan.download_bytes, plan.changed_bytes, plan.room_bytes].map(DecimalBytes);
    format!(
        "{build}\n{task} would download about {download}, write {changed}, and need about {room} of free room"
    )
}

fn patches(count: usize) -> String {
    if count == 1 { "1 patch".into() } else { format!("{count} patches") }
}
