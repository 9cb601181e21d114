//! Seeds that once broke a promise. Any change to a node alters their runs, so `faults/` has scripts too.

use tidecast_fleet_sim::{Mix, run};

fn play(seeds: &[u64]) {
    for &seed in seeds {
        run(seed, &Mix::of_one_release(seed), None).unwrap_or_else(|breach| panic!("{breach}"));
    }
}

#[test]
fn no_image_of_a_running_edge_serves_without_a_confirmed_change() {
    play(&[880064559, 880056848, 470014250, 1207061566, 1533054716]);
}

#[test]
fn no_clone_uses_an_epoch_number_again() {
    play(&[880037350]);
}

#[test]
fn no_key_is_used_for_too_long_after_machines_were_suspended() {
    play(&[880031953, 880042484, 471037400]);
}

#[test]
fn every_healed_fleet_settles() {
    play(&[990030463, 470014992, 470018113, 470025286, 914033994]);
}

#[test]
fn no_key_is_used_for_too_long_on_any_seed() {
    play(&[914030488, 914035120, 914059994]);
}

#[test]
fn a_fleet_serves_after_moves_of_its_archive_and_the_removal_of_its_leader() {
    play(&[914036243]);
}

#[test]
fn no_command_puts_off_a_release_that_its_own_fleet_has_confirmed() {
    play(&[2701091741, 2701119742, 2701134265, 2701153900, 2701154349, 2701158138, 2701185348]);
}

#[test]
fn no_second_history_begins_after_disks_and_the_archive_go_back_in_turn() {
    play(&[2701153170, 2701177333]);
}

#[test]
fn no_edge_misses_its_clones_change_after_pauses_and_hidden_rollbacks() {
    play(&[3301110495]);
}

#[test]
fn no_edge_keeps_a_key_by_the_time_of_a_leader_whose_clocks_stood_still() {
    play(&[3301186133]);
}

#[test]
fn no_hidden_image_that_is_paused_begins_an_epoch_that_a_banned_console_can_open() {
    play(&[3401103533, 3401112427, 3401158393]);
}

#[test]
fn the_simulation_keeps_its_faults_within_the_manuals_limits() {
    play(&[3401108259, 3401136850]);
}

#[test]
fn no_ban_of_the_folder_is_lost_as_a_site_is_given_up() {
    play(&[4101122669]);
}

#[test]
fn no_image_serves_on_after_its_leaders_have_died() {
    play(&[9080205, 933]);
}

#[test]
fn no_image_that_was_cut_off_begins_an_epoch_that_a_banned_console_can_open() {
    play(&[4201134020]);
}

#[test]
fn no_older_grant_at_a_clone_undoes_a_ban_that_was_in_force() {
    play(&[5101110011]);
}

#[test]
fn no_lost_move_calls_off_the_same_move_in_the_history_that_won() {
    play(&[14200607]);
}

#[test]
fn no_group_that_could_go_on_is_replaced() {
    play(&[8800009351, 8800014775, 8800015434]);
}
