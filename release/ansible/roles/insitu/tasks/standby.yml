- name: Wait until the standby is warm
  ansible.builtin.uri:
    url: "{{ insitu_all.scheme }}://{{ coordinator.http }}/v1/standby"
    headers: {Authorization: "Bearer {{ insitu_all.token }}"}
    ca_path: "{{ insitu_authority }}"
    use_proxy: false
  register: insitu_standby
  until: insitu_standby.status == 200 and insitu_standby.json.state in ['warm', 'off'] and not insitu_standby.json.joining
  retries: "{{ insitu_tries }}"
  delay: 2
  no_log: true
