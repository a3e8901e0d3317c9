//! Line plots of the recent activity, as inline SVG.

use std::collections::VecDeque;

use maud::{Html, html};

use super::activity::ActivitySample;

const WIDTH: f64 = 400.0;
const HEIGHT: f64 = 110.0;

/// A line's name and its value in a sample.
pub type Series = (&'static str, fn(&ActivitySample) -> Option<f64>);

pub fn render_plot(title: &str, samples: &VecDeque<ActivitySample>, series: &[Series]) -> Html {
    let (Some(first), Some(last)) = (samples.front(), samples.back()) else {
        return html! { figure { figcaption { b { (title) } } p.note { "The plot starts with the second survey." } } };
    };
    let values =
        samples.iter().flat_map(|sample| series.iter().filter_map(|(_, get_value)| get_value(sample)));
    let maximum = values.fold(1.0, f64::max).ceil();
    let duration_us = last.time.saturating_sub(first.time).max(1) as f64;
    let build_path = |(_, get_value): &Series| {
        let mut is_after_gap = true;
        let commands = samples.iter().filter_map(|sample| {
            let value = get_value(sample);
            let starts_line = std::mem::replace(&mut is_after_gap, value.is_none());
            let x = WIDTH * (1.0 - last.time.saturating_sub(sample.time) as f64 / duration_us);
            let point = format!("{x:.1},{:.1}", HEIGHT * (1.0 - value? / maximum));
            // A line of length zero shows a single sample as a dot.
            Some(if starts_line { format!("M{point}h0") } else { format!("L{point}") })
        });
        String::from_iter(commands)
    };
    html! {
        figure {
            figcaption {
                b { (title) }
                @for (index, (name, get_value)) in series.iter().enumerate() {
                    span class={ "series-" (index) } { (name) " " (get_value(last).map_or("-".into(), |value| format!("{value:.0}"))) }
                }
            }
            svg viewBox={ "-4 -18 " (WIDTH + 8.0) " " (HEIGHT + 36.0) } role="img" aria-label=(title) {
                path.grid d={ "M0,0H" (WIDTH) "M0," (HEIGHT) "H" (WIDTH) } {}
                text x="0" y="-5" { (maximum) }
                text x="0" y=(HEIGHT + 14.0) { (format!("{:.0}", duration_us / 1e6)) " s ago" }
                text x=(WIDTH) y=(HEIGHT + 14.0) text-anchor="end" { "now" }
                @for (index, line) in series.iter().enumerate() {
                    path class={ "series-" (index) } d=(build_path(line)) {}
                }
            }
        }
    }
}
